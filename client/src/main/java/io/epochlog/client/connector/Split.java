package io.epochlog.client.connector;

import com.google.protobuf.ByteString;
import io.epochlog.core.id.VnodeRange;

/**
 * A part of a source that is read in order by one actor at a time.
 *
 * @param vnodes the range that the split is bound to; other splits of the actor may share it
 * @param offset where to resume, from {@link SourceReader#getOffsets}; empty at the start
 */
public record Split(String id, VnodeRange vnodes, ByteString offset) {}
