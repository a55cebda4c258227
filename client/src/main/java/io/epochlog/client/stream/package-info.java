/**
 * Reads committed epochs of a log within the read side's memory, for any consumer. {@link
 * io.epochlog.client.stream.EpochStream} joins the stages: {@code LogScanner} locates and checks
 * epochs, {@code BlockPrefetcher} fetches their blocks, and {@code RowDecoder} decodes them.
 */
@NullMarked
package io.epochlog.client.stream;

import org.jspecify.annotations.NullMarked;
