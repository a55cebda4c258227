/** The Valkey and Redis sink, which keeps one hash for each key of a grouped query or an upsert. */
@NullMarked
package io.epochlog.connector.valkey;

import org.jspecify.annotations.NullMarked;
