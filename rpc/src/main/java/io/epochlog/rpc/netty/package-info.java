/** The production runtime: real threads, and connections over Netty. */
@NullMarked
package io.epochlog.rpc.netty;

import org.jspecify.annotations.NullMarked;
