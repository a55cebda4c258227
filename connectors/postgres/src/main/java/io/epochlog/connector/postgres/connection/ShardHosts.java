package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.postgres.connection.HostProber.Answer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the newest primary among the hosts of one shard's URL. Thread-safe. */
public final class ShardHosts {
  /** The SQLSTATE "object not in prerequisite state", which stops the sink. */
  private static final String CONFLICT_STATE = "55000";

  private static final Pattern HOST_LIST_PATTERN =
      Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");

  /** The states of a host that is down or a standby, which is normal for some hosts of a list. */
  private static final Pattern UNAVAILABLE_HOST_STATES = Pattern.compile("08001|25006");

  /** How long a slow host delays a claim, and any host a confirmation. */
  private static final long GRACE_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** A worker creates a sink for each sink task, and all of them share the probes. */
  private static final LoadingCache<PostgresOptions.Login, ShardHosts> INSTANCES =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(login -> new ShardHosts(login.url())));

  private record Primary(String url, ServerIdentity identity) {}

  private final List<HostProber> hosts;
  private final FailoverGracePeriod failoverGracePeriod = new FailoverGracePeriod();

  private ShardHosts(String url) {
    Matcher parts = HOST_LIST_PATTERN.matcher(url);
    Stream<String> hostUrls =
        parts.matches()
            ? Splitter.on(',')
                .splitToStream(parts.group(2))
                .map(host -> parts.group(1) + host + parts.group(3))
            : Stream.of(url);
    hosts = hostUrls.map(HostProber::new).toList();
  }

  /** Returns this process's view of the hosts of {@code url}. */
  public static ShardHosts getHosts(String url, PostgresOptions options) {
    return getHosts(options.getLogin(url));
  }

  static ShardHosts getHosts(PostgresOptions.Login login) {
    return INSTANCES.getUnchecked(login);
  }

  /**
   * Returns the URL of the host with the highest timeline. If only a former primary of {@code
   * recorded} answers, it is returned, and its claim is refused. A single host is not asked.
   */
  public String selectPrimary(
      StoreIdentity recorded, Properties credentials, BooleanSupplier isAborted)
      throws SQLException {
    if (hosts.size() == 1) {
      return hosts.getFirst().getUrl();
    }
    List<Answer> answers = collectAnswers(recorded, credentials, isAborted);
    List<Primary> primaries = listPrimaries(answers, recorded);
    if (primaries.isEmpty()) {
      throw answers.stream()
          .map(answer -> requireNonNull(answer.failure()))
          .min(Comparator.comparing(ShardHosts::isUnavailableHost))
          .orElseThrow();
    }
    Primary selected = primaries.getFirst();
    for (Primary other : primaries) {
      if (other.identity.conflictsWith(selected.identity)) {
        throw createConflictError(selected, other);
      }
    }
    return selected.url;
  }

  /**
   * Returns whether the URL reaches a server that has or may have replaced {@code connected}. Its
   * own host is asked too, because a name or a proxy can move while connections stay. An answer
   * that takes longer than the grace period counts in the next call.
   */
  public boolean hasOtherPrimary(PrimaryServer connected, Properties credentials) {
    long startNanos = System.nanoTime();
    Map<HostProber, CompletableFuture<Answer>> probes =
        startProbes(credentials, /* acceptsCompleted= */ true);
    while (System.nanoTime() - startNanos < GRACE_NANOS
        && !streamPendingHosts(probes).allMatch(HostProber::isSlow)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return hosts.stream()
        .flatMap(host -> host.findLastAnswer().stream())
        .anyMatch(
            answer -> {
              ServerIdentity other = answer.identity();
              // An answer from before the connection may be its own server's, before a restart.
              boolean isCurrent = answer.startNanos() - connected.connectNanos() > 0;
              return other != null
                  && (other.supersedes(connected.identity())
                      || (isCurrent && other.conflictsWith(connected.identity())));
            });
  }

  /**
   * Returns whether another host is unreachable, and that is new or the host of {@code connected}
   * has only just returned.
   */
  public boolean isReturnIncomplete(PrimaryServer connected) {
    Set<String> unreachableUrls =
        streamUnreachableHosts(connected).map(HostProber::getUrl).collect(Collectors.toSet());
    return failoverGracePeriod.recordContact(
            connected.url(),
            connected.identity().startTime(),
            unreachableUrls,
            connected.connectNanos(),
            System.nanoTime())
        && !unreachableUrls.isEmpty();
  }

  /**
   * Returns whether another host is unreachable. A failover leaves the former primary in the URL,
   * so a host does not count if it last answered as the primary that {@code connected} has
   * replaced.
   */
  public boolean hasUnreachableHost(PrimaryServer connected) {
    return streamUnreachableHosts(connected)
        .anyMatch(
            host -> host.findLastIdentity().filter(connected.identity()::supersedes).isEmpty());
  }

  private Stream<HostProber> streamUnreachableHosts(PrimaryServer connected) {
    return hosts.stream()
        .filter(host -> !host.getUrl().equals(connected.url()) && !host.isReachable());
  }

  /** Waits for every host, except for slow ones once there is a usable primary. */
  private List<Answer> collectAnswers(
      StoreIdentity recorded, Properties credentials, BooleanSupplier isAborted)
      throws SQLException {
    Map<HostProber, CompletableFuture<Answer>> probes =
        startProbes(credentials, /* acceptsCompleted= */ false);
    long graceStartNanos = System.nanoTime();
    long probeStartNanos = graceStartNanos;
    while (!isAborted.getAsBoolean()) {
      List<HostProber> pendingHosts = streamPendingHosts(probes).toList();
      List<Answer> answers =
          probes.values().stream()
              .filter(CompletableFuture::isDone)
              .map(CompletableFuture::join)
              .toList();
      if (pendingHosts.isEmpty()) {
        return answers;
      }
      Optional<ServerIdentity> usable =
          listPrimaries(answers, recorded).stream()
              .findFirst()
              .map(Primary::identity)
              .filter(identity -> isUsable(identity, recorded));
      if (usable.isEmpty()) {
        graceStartNanos = System.nanoTime();
        if (graceStartNanos - probeStartNanos >= GRACE_NANOS) {
          // A host may return or be promoted while another stays silent.
          probeStartNanos = graceStartNanos;
          probes.replaceAll(
              (host, probe) ->
                  probe.isDone() && !host.isSlow()
                      ? host.requestAnswer(credentials, /* acceptsCompleted= */ false)
                      : probe);
        }
      } else if (System.nanoTime() - graceStartNanos >= GRACE_NANOS
          && pendingHosts.stream().allMatch(host -> maySkipHost(host, usable.get()))) {
        return answers;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new SQLException("no host of the URL has answered as a primary in time");
  }

  private Map<HostProber, CompletableFuture<Answer>> startProbes(
      Properties credentials, boolean acceptsCompleted) {
    Map<HostProber, CompletableFuture<Answer>> probes = new LinkedHashMap<>();
    hosts.forEach(host -> probes.put(host, host.requestAnswer(credentials, acceptsCompleted)));
    return probes;
  }

  private static Stream<HostProber> streamPendingHosts(
      Map<HostProber, CompletableFuture<Answer>> probes) {
    return probes.entrySet().stream()
        .filter(probe -> !probe.getValue().isDone())
        .map(Map.Entry::getKey);
  }

  private static boolean maySkipHost(HostProber host, ServerIdentity usable) {
    return host.isSlow()
        && host.findLastAnswer()
            .map(Answer::identity)
            .filter(last -> last.supersedes(usable) || last.conflictsWith(usable))
            .isEmpty();
  }

  /** Returns the servers that no other one supersedes, in the order of preference. */
  private static List<Primary> listPrimaries(List<Answer> answers, StoreIdentity recorded) {
    List<Primary> all =
        answers.stream()
            .filter(answer -> answer.identity() != null)
            .map(answer -> new Primary(answer.url(), requireNonNull(answer.identity())))
            .toList();
    return all.stream()
        .filter(
            primary -> all.stream().noneMatch(other -> other.identity.supersedes(primary.identity)))
        .sorted(
            Comparator.comparing((Primary primary) -> !isUsable(primary.identity, recorded))
                .thenComparing(primary -> !primary.identity.systemId().equals(recorded.systemId())))
        .toList();
  }

  private static boolean isUsable(ServerIdentity identity, StoreIdentity recorded) {
    return identity.isWritable()
        && (!identity.systemId().equals(recorded.systemId())
            || identity.timeline() >= recorded.timeline());
  }

  private static boolean isUnavailableHost(SQLException failure) {
    return UNAVAILABLE_HOST_STATES.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  private static SQLException createConflictError(Primary first, Primary second) {
    String reason =
        first.identity.systemId().isEmpty() || second.identity.systemId().isEmpty()
            ? "the role may not execute pg_control_system() or pg_walfile_name()"
            : "both are on timeline " + first.identity.timeline();
    return new SQLException(
        "the servers %s and %s both accept writes, and neither shows which is the primary, because %s; stop the former primary, or remove it from the URL"
            .formatted(getHostName(first.url), getHostName(second.url), reason),
        CONFLICT_STATE);
  }

  static String getHostName(String hostUrl) {
    return HOST_LIST_PATTERN.matcher(hostUrl).replaceFirst("$2");
  }
}
