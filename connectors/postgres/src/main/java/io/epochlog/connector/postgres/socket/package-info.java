/** Sockets below the JDBC driver, which can be observed and aborted from other threads. */
@NullMarked
package io.epochlog.connector.postgres.socket;

import org.jspecify.annotations.NullMarked;
