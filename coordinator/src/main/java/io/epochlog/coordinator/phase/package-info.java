/** Completion bookkeeping: a phase ends when exactly its planned actors have reported. */
@NullMarked
package io.epochlog.coordinator.phase;

import org.jspecify.annotations.NullMarked;
