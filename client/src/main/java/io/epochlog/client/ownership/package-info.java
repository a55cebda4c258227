/** Decides whether a sink may write a table that other sinks write or have written. */
@NullMarked
package io.epochlog.client.ownership;

import org.jspecify.annotations.NullMarked;
