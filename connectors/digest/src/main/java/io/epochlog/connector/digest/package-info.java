/**
 * A sink that keeps a digest of each vnode in place of its rows, for benchmarks and fault tests.
 */
@NullMarked
package io.epochlog.connector.digest;

import org.jspecify.annotations.NullMarked;
