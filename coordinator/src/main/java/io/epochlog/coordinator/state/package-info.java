/** The replicated metadata, as a pure state machine with no I/O, threads or clock. */
@NullMarked
package io.epochlog.coordinator.state;

import org.jspecify.annotations.NullMarked;
