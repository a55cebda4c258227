/** Decodes the keys and values of records: JSON, Avro, Protobuf and Debezium's change events. */
@NullMarked
package io.epochlog.connector.format;

import org.jspecify.annotations.NullMarked;
