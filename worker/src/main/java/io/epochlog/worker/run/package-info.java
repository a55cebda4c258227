/**
 * The format of runs, and their transfer to and from blob nodes. A run holds batches of changes of
 * any schema, and knows nothing of how they are combined. See docs/storage-format.md.
 */
@NullMarked
package io.epochlog.worker.run;

import org.jspecify.annotations.NullMarked;
