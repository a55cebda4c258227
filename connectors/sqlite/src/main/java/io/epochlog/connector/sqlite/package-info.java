/** The SQLite sink. */
@NullMarked
package io.epochlog.connector.sqlite;

import org.jspecify.annotations.NullMarked;
