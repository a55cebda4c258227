/** The check that each key stays in one partition; see docs/connectors/kafka.md. */
@NullMarked
package io.epochlog.connector.kafka.source.keyorder;

import org.jspecify.annotations.NullMarked;
