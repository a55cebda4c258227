/** Client settings and error descriptions, which do not depend on the source. */
@NullMarked
package io.epochlog.connector.kafka.common;

import org.jspecify.annotations.NullMarked;
