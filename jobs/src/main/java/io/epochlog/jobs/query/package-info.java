/** Turns the SQL text of a sink's query into the typed plan that the cluster stores. */
@NullMarked
package io.epochlog.jobs.query;

import org.jspecify.annotations.NullMarked;
