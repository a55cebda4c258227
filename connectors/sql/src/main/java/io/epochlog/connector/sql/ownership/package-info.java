/**
 * The checks between a sink and the other writers of its table, and the takeover of their state.
 */
@NullMarked
package io.epochlog.connector.sql.ownership;

import org.jspecify.annotations.NullMarked;
