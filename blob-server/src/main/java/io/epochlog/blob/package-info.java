/** The blob node: appends, reads, verification, repair and deletion of blob replicas. */
@NullMarked
package io.epochlog.blob;

import org.jspecify.annotations.NullMarked;
