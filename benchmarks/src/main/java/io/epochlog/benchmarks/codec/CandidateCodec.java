package io.epochlog.benchmarks.codec;

import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;

/** A block format under measurement. */
interface CandidateCodec {
  List<ByteBuffer> encodeRows(RowBatch rows);

  /** Appends the rows of one block to {@code output}. */
  void decodeRows(ByteBuffer block, RowBatch output);
}
