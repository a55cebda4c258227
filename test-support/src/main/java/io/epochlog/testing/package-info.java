/** Fixtures that the tests of several modules, and of plug-ins, share. */
@NullMarked
package io.epochlog.testing;

import org.jspecify.annotations.NullMarked;
