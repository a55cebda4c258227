/** Sliding windows and expiry: the logic that all stores share, and its form for SQL tables. */
@NullMarked
package io.epochlog.connector.sql.window;

import org.jspecify.annotations.NullMarked;
