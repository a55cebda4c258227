/** Runs generated jobs, and compares what a sink committed with the regenerated input. */
@NullMarked
package io.epochlog.cli.verify;

import org.jspecify.annotations.NullMarked;
