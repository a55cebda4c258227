/** Parsing and error messages for text that users type. */
@NullMarked
package io.epochlog.core.text;

import org.jspecify.annotations.NullMarked;
