/** Confines the failures and hung calls of a connector to its own sink task or split. */
@NullMarked
package io.epochlog.client.isolation;

import org.jspecify.annotations.NullMarked;
