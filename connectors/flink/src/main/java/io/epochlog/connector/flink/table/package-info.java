/** The Flink SQL connector, which adapts tables to the DataStream sink and source. */
@NullMarked
package io.epochlog.connector.flink.table;

import org.jspecify.annotations.NullMarked;
