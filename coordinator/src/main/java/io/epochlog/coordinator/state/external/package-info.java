/** The replicated attempts and checkpoints of an outside engine. */
@NullMarked
package io.epochlog.coordinator.state.external;

import org.jspecify.annotations.NullMarked;
