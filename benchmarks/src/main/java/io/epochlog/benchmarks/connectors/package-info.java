/** Times connectors against the bare clients of their systems. */
@NullMarked
package io.epochlog.benchmarks.connectors;

import org.jspecify.annotations.NullMarked;
