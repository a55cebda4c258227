/** Publishes rejected records to a dead-letter topic. */
@NullMarked
package io.epochlog.connector.kafka.source.deadletter;

import org.jspecify.annotations.NullMarked;
