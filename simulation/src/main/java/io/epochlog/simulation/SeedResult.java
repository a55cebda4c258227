package io.epochlog.simulation;

import com.google.common.collect.Multiset;
import io.epochlog.simulation.model.Coverage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one simulation. Two runs of a seed give equal results.
 *
 * @param violation the first broken invariant or exception, or null if the seed passed
 * @param traceHash a hash of the order and times of all events
 */
record SeedResult(
    long seed,
    @Nullable String violation,
    long traceHash,
    long eventCount,
    Duration simulatedTime,
    Multiset<Coverage> coverage) {}
