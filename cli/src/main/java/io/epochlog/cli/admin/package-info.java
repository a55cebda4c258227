/** Commands that administer jobs, sinks and nodes through the coordinator. */
@NullMarked
package io.epochlog.cli.admin;

import org.jspecify.annotations.NullMarked;
