package io.epochlog.connector.format;

import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBatch;
import java.io.ByteArrayOutputStream;

/** Collects the text of a json column, which can be far larger than the binary record. */
final class JsonBuffer extends ByteArrayOutputStream {
  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (length > RowBatch.MAX_ROW_BYTES - size()) {
      throw new InputException(
          "as JSON, the value exceeds the limit of " + RowBatch.MAX_ROW_BYTES + " bytes");
    }
    super.write(bytes, offset, length);
  }
}
