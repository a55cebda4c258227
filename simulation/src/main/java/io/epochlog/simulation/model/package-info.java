/** The simulated outside world: disks, the consensus log, sources and sinks. */
@NullMarked
package io.epochlog.simulation.model;

import org.jspecify.annotations.NullMarked;
