/** Schedules barriers, and records the times of checkpoints. */
@NullMarked
package io.epochlog.coordinator.write.checkpoint;

import org.jspecify.annotations.NullMarked;
