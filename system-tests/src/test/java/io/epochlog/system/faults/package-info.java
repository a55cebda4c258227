/** The seeded fault test on real processes, with its history recorder and checker. */
@NullMarked
package io.epochlog.system.faults;

import org.jspecify.annotations.NullMarked;
