/** A source of synthetic rows that are a pure function of (seed, vnode, sequence). */
@NullMarked
package io.epochlog.connector.generator;

import org.jspecify.annotations.NullMarked;
