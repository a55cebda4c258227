/** Benchmarks of other systems on the same rows. */
@NullMarked
package io.epochlog.benchmarks.peers;

import org.jspecify.annotations.NullMarked;
