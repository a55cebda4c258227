/** Creates a sink's tables, writes rows to them, and isolates rejected rows. */
@NullMarked
package io.epochlog.connector.sql.write;

import org.jspecify.annotations.NullMarked;
