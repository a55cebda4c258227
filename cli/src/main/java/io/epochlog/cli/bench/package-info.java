/** The benchmark. Its load options, meters and report do not depend on the system under test. */
@NullMarked
package io.epochlog.cli.bench;

import org.jspecify.annotations.NullMarked;
