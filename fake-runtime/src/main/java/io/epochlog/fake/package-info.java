/** Deterministic fakes of the clock, threads and network, all run by the calling thread. */
@NullMarked
package io.epochlog.fake;

import org.jspecify.annotations.NullMarked;
