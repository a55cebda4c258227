/** Key tables, which order the changes of a key that is in several vnodes. */
@NullMarked
package io.epochlog.connector.sql.keys;

import org.jspecify.annotations.NullMarked;
