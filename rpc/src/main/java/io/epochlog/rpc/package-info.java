/** Request and response messaging between nodes, as interfaces that a simulator can replace. */
@NullMarked
package io.epochlog.rpc;

import org.jspecify.annotations.NullMarked;
