package io.epochlog.connector.postgres.connection;

import java.time.Duration;
import java.util.Set;

/**
 * The time after an outage, a restart or a pause in which a host may be a former primary whose
 * successor has not returned yet. It follows the sink tasks' own connections, because probes may
 * fail while those work. Thread-safe.
 */
final class FailoverGracePeriod {
  private static final long DURATION_NANOS = Duration.ofSeconds(60).toNanos();

  /** It exceeds the interval at which the sink task of a finished sink connects. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(15).toNanos();

  private String hostUrl = "";
  private String hostStartTime = "";
  private Set<String> lastUnreachableUrls = Set.of();
  private long startNanos;
  private long lastContactNanos;

  /**
   * Records that a connection from {@code connectNanos} still works at {@code nowNanos}, and
   * returns whether the period is running.
   *
   * @param unreachableUrls the other hosts that do not answer. The period also starts when a host
   *     joins them, because no outage is too short for a promotion.
   */
  synchronized boolean recordContact(
      String connectedUrl,
      String serverStartTime,
      Set<String> unreachableUrls,
      long connectNanos,
      long nowNanos) {
    if (!connectedUrl.equals(hostUrl)
        || !serverStartTime.equals(hostStartTime)
        || connectNanos - lastContactNanos > MAX_GAP_NANOS) {
      hostUrl = connectedUrl;
      hostStartTime = serverStartTime;
      startNanos = connectNanos;
    } else if (!lastUnreachableUrls.containsAll(unreachableUrls)) {
      startNanos = nowNanos;
    }
    lastUnreachableUrls = unreachableUrls;
    lastContactNanos = nowNanos;
    return nowNanos - startNanos < DURATION_NANOS;
  }
}
