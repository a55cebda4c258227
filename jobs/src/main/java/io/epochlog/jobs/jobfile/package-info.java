/** Parses and validates job files. Every error names the file, the line and the field. */
@NullMarked
package io.epochlog.jobs.jobfile;

import org.jspecify.annotations.NullMarked;
