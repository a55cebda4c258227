/** Certificates, and the roles that they grant. */
@NullMarked
package io.epochlog.rpc.tls;

import org.jspecify.annotations.NullMarked;
