/** Runs one Flink job against epochlog and against transactional Kafka. */
@NullMarked
package io.epochlog.benchmarks.flink;

import org.jspecify.annotations.NullMarked;
