/** Identifiers and ranges, as distinct types so that they cannot be swapped. */
@NullMarked
package io.epochlog.core.id;

import org.jspecify.annotations.NullMarked;
