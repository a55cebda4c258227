package io.epochlog.connector.flink;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.types.Either;
import org.jspecify.annotations.Nullable;

/** Passes the records and the messages of an {@link UpdatePairer} to the subtask's writer. */
final class PairedInputWriter<T> implements CommittingSinkWriter<Either<T, byte[]>, WriterCut> {
  private static final byte REPORT_MESSAGE = 0;
  private static final byte VALUES_MESSAGE = 1;

  private final SubtaskWriter<T> writer;
  private byte @Nullable [] nextValues;

  PairedInputWriter(SubtaskWriter<T> writer) {
    this.writer = writer;
  }

  static <T> Either<T, byte[]> createReportMessage(UpdateReport report) {
    return Either.Right(Bytes.concat(new byte[] {REPORT_MESSAGE}, report.toBytes()));
  }

  /** Gives the record that follows the column values of {@link HeldRows#encodeValues}. */
  static <T> Either<T, byte[]> createValuesMessage(byte[] values) {
    return Either.Right(Bytes.concat(new byte[] {VALUES_MESSAGE}, values));
  }

  @Override
  public void write(Either<T, byte[]> element, Context context)
      throws IOException, InterruptedException {
    if (element.isRight()) {
      byte[] message = element.right();
      byte[] body = Arrays.copyOfRange(message, 1, message.length);
      if (message[0] == REPORT_MESSAGE) {
        writer.addUpdateReport(body);
      } else {
        nextValues = body;
      }
    } else if (nextValues == null) {
      writer.write(element.left(), context);
    } else {
      writer.writeRestoredRecord(element.left(), nextValues);
      nextValues = null;
    }
  }

  @Override
  public void flush(boolean endOfInput) {
    writer.flush(endOfInput);
  }

  @Override
  public Collection<WriterCut> prepareCommit() throws InterruptedException {
    return writer.prepareCommit();
  }

  @Override
  public void close() {
    writer.close();
  }
}
