/** The PostgreSQL sink. */
@NullMarked
package io.epochlog.connector.postgres;

import org.jspecify.annotations.NullMarked;
