/** The replicated blob records. */
@NullMarked
package io.epochlog.coordinator.state.blob;

import org.jspecify.annotations.NullMarked;
