/** Scripted peers of a writer: in-memory blob nodes and a coordinator that a test drives. */
@NullMarked
package io.epochlog.fake.write;

import org.jspecify.annotations.NullMarked;
