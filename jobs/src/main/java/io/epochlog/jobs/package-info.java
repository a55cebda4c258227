/**
 * Job administration and its safety rules. {@link io.epochlog.jobs.JobAdmin} is the entry point.
 */
@NullMarked
package io.epochlog.jobs;

import org.jspecify.annotations.NullMarked;
