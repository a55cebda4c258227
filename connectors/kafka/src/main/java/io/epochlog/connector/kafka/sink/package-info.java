/** The sink type {@code kafka}. */
@NullMarked
package io.epochlog.connector.kafka.sink;

import org.jspecify.annotations.NullMarked;
