/** The contract that sources and sinks implement. */
@NullMarked
package io.epochlog.client.connector;

import org.jspecify.annotations.NullMarked;
