/** Columnar, reusable batches of rows, and the mapping of keys to vnodes. */
@NullMarked
package io.epochlog.core.row;

import org.jspecify.annotations.NullMarked;
