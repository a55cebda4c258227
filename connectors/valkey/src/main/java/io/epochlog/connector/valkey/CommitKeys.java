package io.epochlog.connector.valkey;

import io.epochlog.client.connector.SinkClaim;
import java.util.List;

/** The hashes of metadata that {@code common.lua} takes as its keys. */
final class CommitKeys {
  /** Maps the token of each connection that is committing to its request; see {@link KeyLock}. */
  private static final String LOCKS_KEY = KeySpace.RESERVED_PREFIX + "locks";

  /** Its fields are the progress keys of the sinks whose connections all take locks. */
  static final String LOCKING_WRITERS_KEY = KeySpace.RESERVED_PREFIX + "locking-writers";

  private CommitKeys() {}

  static List<byte[]> listKeys(KeySpace keySpace, SinkClaim claim) {
    return Script.encodeStrings(
        List.of(
            LOCKS_KEY,
            keySpace.formatProgressKey(claim.sinkId().toString()),
            KeyList.formatDigestsKey(keySpace),
            RecordedWriter.RECORDS_KEY,
            LOCKING_WRITERS_KEY,
            CountLayouts.formatRegistryKey(keySpace),
            KeyList.formatReleasedKey(keySpace),
            KeyList.formatUpdatesKey(keySpace)));
  }
}
