/**
 * Moves partial aggregates from the sink tasks that read their vnodes, the producers, to those that
 * commit their hash buckets, the owners. Everything here can be computed again from the log.
 */
@NullMarked
package io.epochlog.worker.shuffle;

import org.jspecify.annotations.NullMarked;
