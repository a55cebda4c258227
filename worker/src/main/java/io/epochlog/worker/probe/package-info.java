/** Runs the probes by which the coordinator decides whether this worker is fit for actors. */
@NullMarked
package io.epochlog.worker.probe;

import org.jspecify.annotations.NullMarked;
