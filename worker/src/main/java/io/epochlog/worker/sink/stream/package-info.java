/**
 * Reads committed epochs of a log within the read side's memory, for any consumer. {@link
 * io.epochlog.worker.sink.stream.EpochStream} joins the stages: {@code LogScanner} locates and
 * checks epochs, {@code BlockPrefetcher} fetches their blocks, and {@code RowDecoder} decodes them.
 */
@NullMarked
package io.epochlog.worker.sink.stream;

import org.jspecify.annotations.NullMarked;
