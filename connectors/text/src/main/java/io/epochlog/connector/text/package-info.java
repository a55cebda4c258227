/** Converts JSON objects and the text of values to rows, for every source that reads text. */
@NullMarked
package io.epochlog.connector.text;

import org.jspecify.annotations.NullMarked;
