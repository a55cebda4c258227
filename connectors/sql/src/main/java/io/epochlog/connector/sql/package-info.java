/** The exactly-once protocol, table management and write modes that SQL sinks share. */
@NullMarked
package io.epochlog.connector.sql;

import org.jspecify.annotations.NullMarked;
