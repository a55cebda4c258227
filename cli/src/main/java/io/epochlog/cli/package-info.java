/** The entry point of the {@code epochlog} command. */
@NullMarked
package io.epochlog.cli;

import org.jspecify.annotations.NullMarked;
