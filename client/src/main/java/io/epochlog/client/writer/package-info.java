/** The write side of a log: actor buffers, blob uploads, cuts and barriers. */
@NullMarked
package io.epochlog.client.writer;

import org.jspecify.annotations.NullMarked;
