/** Finds a shard's newest primary, and opens and monitors connections to it. */
@NullMarked
package io.epochlog.connector.postgres.connection;

import org.jspecify.annotations.NullMarked;
