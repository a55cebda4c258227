/** Decides whether a job may pass offsets whose records Kafka has removed. */
@NullMarked
package io.epochlog.connector.kafka.source.gap;

import org.jspecify.annotations.NullMarked;
