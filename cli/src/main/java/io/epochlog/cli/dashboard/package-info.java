/** A live page of the status, served on loopback. */
@NullMarked
package io.epochlog.cli.dashboard;

import org.jspecify.annotations.NullMarked;
