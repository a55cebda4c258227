/** The keys of encrypted logs. */
@NullMarked
package io.epochlog.client.encryption;

import org.jspecify.annotations.NullMarked;
