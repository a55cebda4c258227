/** Runs the coordinators' own voting and leadership rules on a model of Raft. */
@NullMarked
package io.epochlog.simulation.raft;

import org.jspecify.annotations.NullMarked;
