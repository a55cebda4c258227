/** The per-vnode progress that a transaction commits with its rows. */
@NullMarked
package io.epochlog.connector.sql.progress;

import org.jspecify.annotations.NullMarked;
