/** Starts node processes: a local cluster, single nodes, and files for a deployment. */
@NullMarked
package io.epochlog.cli.cluster;

import org.jspecify.annotations.NullMarked;
