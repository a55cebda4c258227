package io.epochlog.connector.valkey;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.io.StringReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** Reads facts about a server, and changes nothing. */
final class ServerChecks {
  private static final int MIN_MAJOR_VERSION = 7;
  private static final int MAX_QUADRATIC_WATCH_KEY_COUNT = 1024;
  static final int SCAN_KEY_COUNT = 1000;

  private ServerChecks() {}

  /**
   * Checks that the server keeps what the sink writes.
   *
   * @return an id that changes when the server restarts or is promoted
   */
  static String identifyPrimary(Jedis client, ServerAddress address)
      throws SinkException, IOException {
    Properties info = parseInfo(client.info());
    // A server reports its append-only file as off while it loads that file.
    if (info.getProperty("loading", "0").equals("1")) {
      throw new SinkException(SinkException.Kind.RETRYABLE, address + " is loading its data", null);
    }
    if (info.getProperty("server_mode", info.getProperty("redis_mode", "")).equals("sentinel")) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          address + " is a Sentinel, which the sink does not ask; url must lead to the primary",
          null);
    }
    if (!info.getProperty("role", "").equals("master")) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          address + " is a replica; url must lead to the primary",
          null);
    }
    Optional<String> problem = findProblem(info);
    if (problem.isPresent()) {
      throw new SinkException(SinkException.Kind.REJECTED, address + " " + problem.get(), null);
    }
    return info.getProperty("run_id") + "/" + info.getProperty("master_replid");
  }

  /** Returns the id of the server's process. */
  static String readRunId(Jedis client) throws IOException {
    return parseInfo(client.info("server")).getProperty("run_id", "");
  }

  /**
   * Returns the most keys for which a {@link HashTransaction} is safe, and cheaper than a script.
   */
  static int readMaxTransactionKeyCount(Jedis client) throws IOException {
    String version = parseInfo(client.info("server")).getProperty("valkey_version");
    if (version == null) {
      // Redis 8.8 runs queued commands on keys that the ACL has excluded since, and the script
      // could
      // then neither commit nor undo them.
      return 0;
    }
    // Before 9.1, WATCH compares each key with all earlier ones.
    int[] numbers =
        Arrays.stream(version.split("\\.", 3), 0, 2).mapToInt(Integer::parseInt).toArray();
    return Arrays.compare(numbers, new int[] {9, 1}) < 0
        ? MAX_QUADRATIC_WATCH_KEY_COUNT
        : Integer.MAX_VALUE;
  }

  private static Properties parseInfo(String text) throws IOException {
    Properties info = new Properties();
    info.load(new StringReader(text.replace("\\", "/")));
    return info;
  }

  /** Returns whether the server has a key of {@code keySpace}. It may scan every key. */
  static boolean hasKeys(Jedis client, KeySpace keySpace) {
    return hasKeys(client, keySpace, _ -> {});
  }

  /** Reports each page of the scan as a step of a claim. */
  static boolean hasKeys(Jedis client, KeySpace keySpace, Consumer<String> stepListener) {
    return Iterators.any(scanKeys(client, keySpace, stepListener), page -> !page.isEmpty());
  }

  /** Returns the keys of {@code keySpace} by page, and reports each page as a step of a claim. */
  static Iterator<List<byte[]>> scanKeys(
      Jedis client, KeySpace keySpace, Consumer<String> stepListener) {
    String step = "scanning for keys with the prefix " + keySpace.prefix();
    ScanParams parameters =
        new ScanParams().match(keySpace.formatScanPattern()).count(SCAN_KEY_COUNT);
    return new AbstractIterator<>() {
      private @Nullable ScanResult<byte[]> page;

      @Override
      protected @Nullable List<byte[]> computeNext() {
        if (page != null && page.isCompleteIteration()) {
          return endOfData();
        }
        stepListener.accept(step);
        page =
            client.scan(
                page == null ? ScanParams.SCAN_POINTER_START_BINARY : page.getCursorAsBytes(),
                parameters);
        return page.getResult().stream().filter(keySpace::containsKey).toList();
      }
    };
  }

  private static Optional<String> findProblem(Properties info) {
    String version = info.getProperty("redis_version", "0");
    String policy = info.getProperty("maxmemory_policy", "");
    if (Integer.parseInt(version.split("\\.", 2)[0]) < MIN_MAJOR_VERSION) {
      return Optional.of(
          "has version %s; expected Valkey, or Redis 7.0 or later".formatted(version));
    }
    if (info.getProperty("cluster_enabled", "0").equals("1")) {
      return Optional.of("runs in cluster mode; list standalone servers as the shards in url");
    }
    if (policy.startsWith("allkeys")) {
      return Optional.of(
          "may evict the sink's keys under maxmemory-policy %s; set maxmemory-policy to noeviction or to a volatile policy"
              .formatted(policy));
    }
    return info.getProperty("aof_enabled", "0").equals("1")
        ? Optional.empty()
        : Optional.of(
            "has no append-only file, so a restart can lose more rows than the log retains; set appendonly to yes");
  }
}
