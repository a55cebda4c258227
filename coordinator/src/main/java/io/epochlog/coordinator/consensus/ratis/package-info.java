/** The replicated log on Apache Ratis. */
@NullMarked
package io.epochlog.coordinator.consensus.ratis;

import org.jspecify.annotations.NullMarked;
