/** Decides which members may vote, and which member should lead. */
@NullMarked
package io.epochlog.coordinator.consensus.election;

import org.jspecify.annotations.NullMarked;
