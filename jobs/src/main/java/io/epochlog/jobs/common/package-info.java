/** Errors, formats and YAML values, which the command line uses too. */
@NullMarked
package io.epochlog.jobs.common;

import org.jspecify.annotations.NullMarked;
