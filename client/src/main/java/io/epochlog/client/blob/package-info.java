/** Appends to blob replicas, and verified reads with failover between them. */
@NullMarked
package io.epochlog.client.blob;

import org.jspecify.annotations.NullMarked;
