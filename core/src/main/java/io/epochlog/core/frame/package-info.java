/** Checksummed frames, the unit that a blob consists of. */
@NullMarked
package io.epochlog.core.frame;

import org.jspecify.annotations.NullMarked;
