/** Administers jobs, sinks and nodes. */
@NullMarked
package io.epochlog.client.admin;

import org.jspecify.annotations.NullMarked;
