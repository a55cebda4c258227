/** Measures and checks the offsets whose records Kafka has removed. */
@NullMarked
package io.epochlog.connector.kafka.source.gap;

import org.jspecify.annotations.NullMarked;
