/** The commands that create and change jobs, and the catalog of their targets. */
@NullMarked
package io.epochlog.coordinator.state.job;

import org.jspecify.annotations.NullMarked;
