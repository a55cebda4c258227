/** The load of {@code epochlog bench} on Kafka with transactions. See docs/bench.md. */
@NullMarked
package io.epochlog.benchmarks.kafka;

import org.jspecify.annotations.NullMarked;
