/** The statements of the modes append, upsert and increment. */
@NullMarked
package io.epochlog.connector.postgres.write;

import org.jspecify.annotations.NullMarked;
