package io.epochlog.client.stream;

import io.epochlog.core.id.VnodeRange;
import java.util.List;

/**
 * The rows of one epoch in a range of vnodes, which is the unit that a consumer can commit.
 *
 * @param blocks the blocks of {@code plan} with such rows, which may hold rows of other slices too
 */
record EpochSlice(EpochPlan plan, VnodeRange vnodes, List<PlannedBlock> blocks, long rowCount) {
  boolean endsEpoch() {
    return vnodes.end() == plan.vnodes.end();
  }
}
