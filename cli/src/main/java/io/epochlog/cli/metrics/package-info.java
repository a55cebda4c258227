/** The Prometheus metrics and the health checks that each node serves over HTTP. */
@NullMarked
package io.epochlog.cli.metrics;

import org.jspecify.annotations.NullMarked;
