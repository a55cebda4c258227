/** The typed columns and the key of a log. */
@NullMarked
package io.epochlog.core.schema;

import org.jspecify.annotations.NullMarked;
