/** Pure functions that divide vnodes among actors and workers. */
@NullMarked
package io.epochlog.coordinator.plan;

import org.jspecify.annotations.NullMarked;
