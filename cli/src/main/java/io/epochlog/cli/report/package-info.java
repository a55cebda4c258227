/** Records the history of a running job, and turns a recording into figures and plots. */
@NullMarked
package io.epochlog.cli.report;

import org.jspecify.annotations.NullMarked;
