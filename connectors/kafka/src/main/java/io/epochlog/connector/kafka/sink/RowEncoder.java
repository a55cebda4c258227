package io.epochlog.connector.kafka.sink;

import io.epochlog.core.row.RowBatch;
import java.io.IOException;

/** Encodes some columns of a row as a record's key or value. Not thread-safe. */
interface RowEncoder {
  byte[] encodeRow(RowBatch rows, int row) throws IOException;
}
