/** Fetches and decompresses committed records within a memory budget. */
@NullMarked
package io.epochlog.connector.kafka.source.fetch;

import org.jspecify.annotations.NullMarked;
