/** A Flink sink that saves rows in a log with each Flink checkpoint. */
@NullMarked
package io.epochlog.connector.flink;

import org.jspecify.annotations.NullMarked;
