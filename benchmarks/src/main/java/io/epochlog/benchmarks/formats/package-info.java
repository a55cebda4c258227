/** Times whole jobs that read JSON Lines, and JSON or Avro from Kafka. */
@NullMarked
package io.epochlog.benchmarks.formats;

import org.jspecify.annotations.NullMarked;
