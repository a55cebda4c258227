package io.epochlog.cli.bench;

import com.google.common.collect.Maps;
import io.epochlog.cli.verify.CardFeatures;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.FeatureComparison;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.valkey.ValkeySink;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * A Valkey sink with the count and the sum of each card's events of at least {@code
 * minAmountCents}.
 *
 * @param urls one for each shard
 */
public record OnlineStore(List<String> urls, long minAmountCents) {
  public static final String SINK_NAME = "online";
  private static final String KEY_PREFIX = "card:";
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int KEYS_PER_SCAN = 5000;

  /** Returns the sink's entry in a job file. */
  public Map<String, Object> createJobFields() {
    String query =
        "SELECT card_token, count(*) AS event_count, sum(amount_cents) AS total_cents FROM log"
            + (minAmountCents > 0 ? " WHERE amount_cents >= " + minAmountCents : "")
            + " GROUP BY card_token";
    return Map.of(
        "name", SINK_NAME, "type", "valkey", "url", urls, "key_prefix", KEY_PREFIX, "query", query);
  }

  /** Connects to every shard, to read the progress of this sink of {@code job}. */
  public SinkObserver.ProgressReader openProgress(JobStatus job) {
    return openProgress(job, IntStream.range(0, urls.size()).boxed().toList());
  }

  /** Like the other overload, for only the shards with {@code shardIndexes}. */
  public SinkObserver.ProgressReader openProgress(JobStatus job, List<Integer> shardIndexes) {
    SinkStatus sink =
        job.getSinksList().stream()
            .filter(candidate -> candidate.getName().equals(SINK_NAME))
            .findFirst()
            .orElseThrow();
    return new ShardProgress(
        Maps.toMap(shardIndexes, index -> openClient(urls.get(index))),
        urls.size(),
        SinkId.parse(sink.getSinkId()));
  }

  /** Compares every card of {@code shard} with the first {@code rowCounts} rows of its splits. */
  public CheckResult checkShard(int shard, InputRows input, long[] rowCounts) {
    VnodeRange splits = new VnodeRange(0, rowCounts.length).getPart(shard, urls.size());
    FeatureComparison comparison = new FeatureComparison();
    BiConsumer<UUID, CardFeatures> addExpected =
        (token, features) ->
            comparison.addExpected(
                token, new CardFeatures(features.eventCount(), features.amountCents(), 0));
    IntStream.range(splits.start(), splits.end())
        .parallel()
        .forEach(
            split ->
                CardFeatures.aggregateRows(
                    input,
                    split,
                    0,
                    rowCounts[split],
                    minAmountCents,
                    CardFeatures::addLater,
                    addExpected));
    // If SCAN returned a key twice, the check would fail; it cannot hide a wrong key.
    ScanParams parameters = new ScanParams().match(KEY_PREFIX + "*").count(KEYS_PER_SCAN);
    try (Jedis client = openClient(urls.get(shard))) {
      String cursor = ScanParams.SCAN_POINTER_START;
      do {
        ScanResult<String> page = client.scan(cursor, parameters);
        readCards(client, page.getResult(), comparison);
        cursor = page.getCursor();
      } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
    }
    return comparison.computeResult(splits, rowCounts);
  }

  private static void readCards(Jedis client, List<String> keys, FeatureComparison comparison) {
    List<Response<List<String>>> replies;
    try (Pipeline pipeline = client.pipelined()) {
      replies =
          keys.stream().map(key -> pipeline.hmget(key, "event_count", "total_cents")).toList();
    }
    for (int index = 0; index < keys.size(); index++) {
      List<String> values = replies.get(index).get();
      comparison.addStored(
          UUID.fromString(keys.get(index).substring(KEY_PREFIX.length())),
          new CardFeatures(Long.parseLong(values.get(0)), Long.parseLong(values.get(1)), 0));
    }
  }

  private static Jedis openClient(String url) {
    return new Jedis(URI.create(url), TIMEOUT_MILLIS);
  }

  /** Reads all shards at once, so that their round trips do not add up. */
  private record ShardProgress(Map<Integer, Jedis> clients, int shardCount, SinkId sinkId)
      implements SinkObserver.ProgressReader {
    @Override
    public void updateRowCounts(long[] rowCounts) {
      VnodeRange vnodes = new VnodeRange(0, rowCounts.length);
      clients.entrySet().stream()
          .gather(
              Gatherers.mapConcurrent(
                  clients.size(),
                  shard ->
                      ValkeySink.readProgress(
                          shard.getValue(),
                          sinkId,
                          KEY_PREFIX,
                          vnodes.getPart(shard.getKey(), shardCount))))
          .flatMap(List::stream)
          .forEach(progress -> rowCounts[progress.vnode()] = Math.max(0, progress.nextSequence()));
    }

    @Override
    public void close() {
      clients.values().forEach(Jedis::close);
    }
  }
}
