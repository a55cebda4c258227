/** The {@code status} command, and the text and JSON forms of the cluster status. */
@NullMarked
package io.epochlog.cli.status;

import org.jspecify.annotations.NullMarked;
