/** The sink and its connection, which commits rows and progress in one transaction. */
@NullMarked
package io.epochlog.connector.sql.sink;

import org.jspecify.annotations.NullMarked;
