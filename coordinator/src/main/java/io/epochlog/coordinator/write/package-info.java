/** The leader's side of the write path: generations, barriers, checkpoints and credit. */
@NullMarked
package io.epochlog.coordinator.write;

import org.jspecify.annotations.NullMarked;
