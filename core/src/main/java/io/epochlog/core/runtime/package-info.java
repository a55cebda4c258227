/** The thread and clock abstraction that keeps protocol logic free of I/O. */
@NullMarked
package io.epochlog.core.runtime;

import org.jspecify.annotations.NullMarked;
