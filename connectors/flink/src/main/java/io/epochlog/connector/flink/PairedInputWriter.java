package io.epochlog.connector.flink;

import java.io.IOException;
import java.util.Collection;
import org.apache.flink.api.connector.sink2.CommittingSinkWriter;
import org.apache.flink.types.Either;
import org.jspecify.annotations.Nullable;

/**
 * Passes the output of an {@link UpdatePairer} to the subtask's writer. A byte array is a result of
 * {@link HeldRows#encodeValues}, and has the column values of the record that follows it.
 */
final class PairedInputWriter<T> implements CommittingSinkWriter<Either<T, byte[]>, WriterCut> {
  private final SubtaskWriter<T> writer;
  private byte @Nullable [] nextValues;

  PairedInputWriter(SubtaskWriter<T> writer) {
    this.writer = writer;
  }

  @Override
  public void write(Either<T, byte[]> element, Context context)
      throws IOException, InterruptedException {
    if (element.isRight()) {
      nextValues = element.right();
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
