/** Combines the rows of one vnode into one change for each key. It does no I/O. */
@NullMarked
package io.epochlog.worker.combine;

import org.jspecify.annotations.NullMarked;
