/** The worker role: runs the writers and readers that the coordinator assigns. */
@NullMarked
package io.epochlog.worker;

import org.jspecify.annotations.NullMarked;
