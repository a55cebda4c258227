package io.epochlog.benchmarks.flink;

import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/** Reads each field and stores nothing, so that the compiler cannot remove the job's work. */
final class ChecksumSink implements Sink<Payment> {
  private static final long serialVersionUID = 1L;

  @Override
  public SinkWriter<Payment> createWriter(WriterInitContext context) {
    ChecksumWriter writer = new ChecksumWriter();
    context.metricGroup().gauge("checksum", () -> writer.checksum);
    return writer;
  }

  private static final class ChecksumWriter implements SinkWriter<Payment> {
    private long checksum;

    @Override
    public void write(Payment payment, Context context) {
      checksum +=
          payment.card()
              ^ payment.id()
              ^ payment.merchant()
              ^ payment.amountCents()
              ^ payment.totalCents();
    }

    @Override
    public void flush(boolean endOfInput) {}

    @Override
    public void close() {}
  }
}
