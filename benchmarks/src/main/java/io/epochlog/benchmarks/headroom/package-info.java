/** Loads real coordinators with lightweight nodes that speak the protocol and move no rows. */
@NullMarked
package io.epochlog.benchmarks.headroom;

import org.jspecify.annotations.NullMarked;
