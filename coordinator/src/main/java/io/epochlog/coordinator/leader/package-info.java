/** One term of leadership: request dispatch, assignments and status. Nothing here is replicated. */
@NullMarked
package io.epochlog.coordinator.leader;

import org.jspecify.annotations.NullMarked;
