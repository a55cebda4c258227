/** The records of the sinks that write or have written a store's tables. */
@NullMarked
package io.epochlog.connector.sql.registry;

import org.jspecify.annotations.NullMarked;
