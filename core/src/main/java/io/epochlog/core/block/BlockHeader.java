package io.epochlog.core.block;

import io.epochlog.core.id.VnodeRange;

/**
 * Everything in a block except its rows. The arrays are parallel, with one entry for each vnode
 * that has rows, in ascending vnode order; callers must not modify them.
 *
 * @param schemaId the number of columns that the block was written with
 * @param firstSequences each vnode's first sequence number, relative to the segment
 */
public record BlockHeader(
    BlockTag tag,
    int schemaId,
    int rowCount,
    int[] vnodes,
    int[] vnodeRowCounts,
    long[] firstSequences) {
  /** Returns the narrowest range that contains every row's vnode. */
  public VnodeRange getVnodeRange() {
    return new VnodeRange(vnodes[0], vnodes[vnodes.length - 1] + 1);
  }
}
