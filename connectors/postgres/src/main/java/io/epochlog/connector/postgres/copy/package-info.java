/** Encodes rows for binary COPY, and loads them into target and staging tables. */
@NullMarked
package io.epochlog.connector.postgres.copy;

import org.jspecify.annotations.NullMarked;
