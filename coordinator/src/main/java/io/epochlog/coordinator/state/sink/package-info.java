/** A sink's replicated positions, retention and claims. */
@NullMarked
package io.epochlog.coordinator.state.sink;

import org.jspecify.annotations.NullMarked;
