/** The replicated log under the coordinator, and its implementation on Apache Ratis. */
@NullMarked
package io.epochlog.coordinator.consensus;

import org.jspecify.annotations.NullMarked;
