/** Microbenchmarks of the block codec and the row generator. */
@NullMarked
package io.epochlog.benchmarks.codec;

import org.jspecify.annotations.NullMarked;
