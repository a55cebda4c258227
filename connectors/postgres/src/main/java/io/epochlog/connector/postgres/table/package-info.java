/** Locks, checks and alters the tables of a sink's transactions. */
@NullMarked
package io.epochlog.connector.postgres.table;

import org.jspecify.annotations.NullMarked;
