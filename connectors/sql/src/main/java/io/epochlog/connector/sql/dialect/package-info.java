/** The interfaces that each database implements. */
@NullMarked
package io.epochlog.connector.sql.dialect;

import org.jspecify.annotations.NullMarked;
