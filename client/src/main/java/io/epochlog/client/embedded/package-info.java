/** A blocking API for applications that write a log and take their own checkpoints. */
@NullMarked
package io.epochlog.client.embedded;

import org.jspecify.annotations.NullMarked;
