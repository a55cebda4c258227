package io.epochlog.client.blob;

import java.time.Duration;

/**
 * Timeouts of a {@link BlobClient}'s reads.
 *
 * @param readTimeout for one replica that answers probes but not the read
 * @param probeDelay how long a node with pending reads may be silent before it is probed
 * @param probeTimeout how long a probed node may be silent before its reads go to other replicas
 * @param penaltyDuration how long a slow or failed read counts against its node
 */
public record BlobClientOptions(
    Duration readTimeout, Duration probeDelay, Duration probeTimeout, Duration penaltyDuration) {
  public static final BlobClientOptions DEFAULTS =
      new BlobClientOptions(
          Duration.ofSeconds(10),
          Duration.ofMillis(100),
          Duration.ofMillis(400),
          Duration.ofSeconds(5));
}
