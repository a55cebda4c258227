/** The options, rows and JDBC shorthands that SQL sinks share. */
@NullMarked
package io.epochlog.connector.sql;

import org.jspecify.annotations.NullMarked;
