/** Options, errors and text formatting that the commands share. */
@NullMarked
package io.epochlog.cli.common;

import org.jspecify.annotations.NullMarked;
