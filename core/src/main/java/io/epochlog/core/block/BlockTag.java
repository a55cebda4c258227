package io.epochlog.core.block;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;

/** The segment that a block belongs to. A reader compares it with the segment that it expects. */
public record BlockTag(LogId logId, Generation generation, long segmentNumber) {}
