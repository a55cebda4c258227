/** Runs a whole cluster on one thread, under faults that a seed determines. */
@NullMarked
package io.epochlog.simulation;

import org.jspecify.annotations.NullMarked;
