package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks one host of a URL for its identity, each time over a new connection. Thread-safe. */
final class HostProber {
  private static final Logger LOG = LoggerFactory.getLogger(HostProber.class);

  /** The refusal's SQLSTATE is also that of a server that starts or stops. */
  private static final String WARM_STANDBY_DETAIL = "Hot standby mode is disabled.";

  private static final int CONNECT_TIMEOUT_SECONDS = 5;
  private static final int SOCKET_TIMEOUT_SECONDS = 15;

  /** Sink tasks that ask within this time share one probe. */
  private static final long SHARING_NANOS = Duration.ofMillis(500).toNanos();

  /** A host whose probes take longer counts as slow, until one takes less. */
  private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

  /** An older answer says nothing about a host whose present probe is pending. */
  private static final long MAX_ANSWER_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  /** The result of one probe, which has either an identity or a failure. */
  record Answer(
      String url,
      long startNanos,
      @Nullable ServerIdentity identity,
      @Nullable SQLException failure) {
    boolean isReachable() {
      return identity != null || failure instanceof ServerIdentity.StandbyException;
    }
  }

  private final String url;
  private @Nullable CompletableFuture<Answer> lastProbe;
  private long lastProbeNanos;
  private @Nullable Answer lastAnswer;
  private @Nullable ServerIdentity lastIdentity;

  /** The start of the first probe since the host has last been prompt. */
  private @Nullable Long awaitedSinceNanos;

  private long lastAnswerNanos;

  HostProber(String url) {
    this.url = url;
  }

  String getUrl() {
    return url;
  }

  /**
   * Starts a probe, or joins one that has just started. The result never fails.
   *
   * @param acceptsCompleted whether such a probe may already have ended
   */
  synchronized CompletableFuture<Answer> requestAnswer(
      Properties credentials, boolean acceptsCompleted) {
    long startNanos = System.nanoTime();
    if (lastProbe != null
        && startNanos - lastProbeNanos < SHARING_NANOS
        && (acceptsCompleted || !lastProbe.isDone())) {
      return lastProbe;
    }
    CompletableFuture<Answer> probe = new CompletableFuture<>();
    lastProbe = probe;
    lastProbeNanos = startNanos;
    awaitedSinceNanos = requireNonNullElse(awaitedSinceNanos, startNanos);
    Thread.ofVirtual()
        .name("postgres-probe")
        .start(() -> recordAnswer(probe, fetchAnswer(credentials, startNanos)));
    return probe;
  }

  /** Returns the answer to the latest probe that has ended. */
  synchronized Optional<Answer> findLastAnswer() {
    return Optional.ofNullable(lastAnswer);
  }

  /** Returns the identity that the host had when it was last reachable, unless it was a standby. */
  synchronized Optional<ServerIdentity> findLastIdentity() {
    return Optional.ofNullable(lastIdentity);
  }

  synchronized boolean isSlow() {
    return awaitedSinceNanos != null && System.nanoTime() - awaitedSinceNanos > SLOW_NANOS;
  }

  synchronized boolean isReachable() {
    return lastAnswer != null
        && lastAnswer.isReachable()
        && System.nanoTime() - lastAnswerNanos < MAX_ANSWER_AGE_NANOS;
  }

  private Answer fetchAnswer(Properties credentials, long startNanos) {
    Properties properties =
        PostgresConnections.buildProbeProperties(credentials, SOCKET_TIMEOUT_SECONDS);
    PGProperty.CONNECT_TIMEOUT.set(properties, CONNECT_TIMEOUT_SECONDS);
    try (Connection connection = PostgresConnections.openConnection(url, properties)) {
      return new Answer(url, startNanos, ServerIdentity.readIdentity(connection), null);
    } catch (SQLException failure) {
      return new Answer(
          url,
          startNanos,
          null,
          isWarmStandby(failure) ? new ServerIdentity.StandbyException() : failure);
    } catch (RuntimeException failure) {
      return new Answer(
          url, startNanos, null, new SQLException("the probe of the server failed", failure));
    }
  }

  /**
   * A standby with {@code hot_standby = off} refuses every login. A primary with that setting does
   * so during crash recovery, so the refusal proves nothing for a host that was last a primary.
   */
  private synchronized boolean isWarmStandby(SQLException failure) {
    return lastIdentity == null
        && failure instanceof PSQLException refusal
        && refusal.getServerErrorMessage() != null
        && WARM_STANDBY_DETAIL.equals(refusal.getServerErrorMessage().getDetail());
  }

  private synchronized void recordAnswer(CompletableFuture<Answer> probe, Answer answer) {
    if (lastAnswer == null || answer.startNanos - lastAnswer.startNanos > 0) {
      if (!answer.isReachable() && (lastAnswer == null || lastAnswer.isReachable())) {
        LOG.warn(
            "cannot tell whether {} is a primary: {}",
            ShardHosts.getHostName(url),
            requireNonNull(answer.failure).getMessage());
      }
      lastAnswerNanos = System.nanoTime();
      lastAnswer = answer;
      if (answer.isReachable()) {
        lastIdentity = answer.identity;
      }
      if (System.nanoTime() - answer.startNanos <= SLOW_NANOS) {
        awaitedSinceNanos = null;
      }
    }
    probe.complete(answer);
  }
}
