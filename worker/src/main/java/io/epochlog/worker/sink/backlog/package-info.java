/**
 * Reads a sink task's uncommitted rows into combined tables, with or without a sink connection. All
 * of that state can be computed again from the log. See journal/decisions/combining.md.
 */
@NullMarked
package io.epochlog.worker.sink.backlog;

import org.jspecify.annotations.NullMarked;
