/** The programs behind the scripts of a run on many machines. */
@NullMarked
package io.epochlog.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
