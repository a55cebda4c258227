/** The leader's side of the read path: reader generations, truncation and the read budget. */
@NullMarked
package io.epochlog.coordinator.read;

import org.jspecify.annotations.NullMarked;
