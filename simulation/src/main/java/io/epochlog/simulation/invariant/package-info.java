/** The promises of the system, each as a class that watches a simulation. */
@NullMarked
package io.epochlog.simulation.invariant;

import org.jspecify.annotations.NullMarked;
