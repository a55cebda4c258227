/** The Flink source, which reads a consumer through {@code LogReader}. */
@NullMarked
package io.epochlog.connector.flink.source;

import org.jspecify.annotations.NullMarked;
