/**
 * What the leader's components share for one term: clock, command queues, long polls and workers.
 */
@NullMarked
package io.epochlog.coordinator.term;

import org.jspecify.annotations.NullMarked;
