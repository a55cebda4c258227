/** How a worker process learns which writers and readers to run. */
@NullMarked
package io.epochlog.client.assignment;

import org.jspecify.annotations.NullMarked;
