/** The source type {@code kafka}. See docs/connectors/kafka.md. */
@NullMarked
package io.epochlog.connector.kafka.source;

import org.jspecify.annotations.NullMarked;
