package io.epochlog.connector.flink;

import java.io.IOException;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.types.Either;

/** Passes the records and the reports of an {@link UpdatePairer} to the subtask's writer. */
record PairedInputWriter<T>(SubtaskWriter<T> writer)
    implements CommittingSinkWriter<Either<T, byte[]>, WriterCut> {
  @Override
  public void write(Either<T, byte[]> element, Context context)
      throws IOException, InterruptedException {
    if (element.isLeft()) {
      writer.write(element.left(), context);
    } else {
      writer.addUpdateReport(element.right());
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
