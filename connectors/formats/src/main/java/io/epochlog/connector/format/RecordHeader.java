package io.epochlog.connector.format;

import org.jspecify.annotations.Nullable;

/** One header of a record. A record can have several with the same name. */
@SuppressWarnings("ArrayRecordComponent")
public record RecordHeader(String key, byte @Nullable [] value) {}
