/** Serves the writers of an outside engine, which owns the checkpoints. */
@NullMarked
package io.epochlog.coordinator.write.external;

import org.jspecify.annotations.NullMarked;
