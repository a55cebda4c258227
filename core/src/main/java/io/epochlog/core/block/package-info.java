/** The block codec. The byte layout is specified in docs/storage-format.md. */
@NullMarked
package io.epochlog.core.block;

import org.jspecify.annotations.NullMarked;
