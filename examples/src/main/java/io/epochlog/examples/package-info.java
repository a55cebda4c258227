/** Examples of embedding the writer and of connector plug-ins. */
@NullMarked
package io.epochlog.examples;

import org.jspecify.annotations.NullMarked;
