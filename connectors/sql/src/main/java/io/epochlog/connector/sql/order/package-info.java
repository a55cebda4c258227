/** The check of key order, which compares each row's log position with the last one of its key. */
@NullMarked
package io.epochlog.connector.sql.order;

import org.jspecify.annotations.NullMarked;
