package io.epochlog.core.block;

import java.nio.ByteBuffer;

/**
 * One block frame and what an index needs to know about it.
 *
 * @param frame the whole frame between position and limit, owned by the caller
 * @param checksum the checksum in the frame's header
 * @param layout the positions of the columns, for {@link PartialFrame}; empty if the frame can only
 *     be read whole
 */
public record EncodedBlock(ByteBuffer frame, int checksum, BlockHeader header, ByteBuffer layout) {}
