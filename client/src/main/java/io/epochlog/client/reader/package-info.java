/** The read side: delivers committed epochs of a log to a sink, exactly once. */
@NullMarked
package io.epochlog.client.reader;

import org.jspecify.annotations.NullMarked;
