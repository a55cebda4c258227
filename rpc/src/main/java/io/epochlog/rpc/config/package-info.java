/** The configuration files of clients and nodes. */
@NullMarked
package io.epochlog.rpc.config;

import org.jspecify.annotations.NullMarked;
