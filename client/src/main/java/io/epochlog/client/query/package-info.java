/** Evaluates a sink's stored query on batches of log rows. It contains no SQL parser. */
@NullMarked
package io.epochlog.client.query;

import org.jspecify.annotations.NullMarked;
