/** The write side of a worker: polls sources, and writes their rows between barriers. */
@NullMarked
package io.epochlog.worker.source;

import org.jspecify.annotations.NullMarked;
