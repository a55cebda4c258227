package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.window.ExpiryFilter;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.SweepPacer;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.JobRecord;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import redis.clients.jedis.Jedis;

/**
 * Keeps the horizon of one connection's key prefix, and removes what is behind it. The horizon is
 * stored before anything is dropped or deleted because of it, and a sweep is a commit without rows.
 */
final class KeyExpiry {
  /** Where {@code horizon.lua} finds no horizon, or one with another definition. */
  private enum Mode {
    RAISE,
    CREATE,
    REPLACE
  }

  private static final int SWEEP_KEY_COUNT = 256;

  /** Further keys wait for their next row, or for the next scan. */
  private static final int MAX_DUE_KEY_COUNT = 8192;

  private final ValkeyOptions options;
  private final ExpiryRule rule;
  private final ExpiryFilter filter;
  private final String definition;
  private final SweepPacer pacer = new SweepPacer();
  private final Set<ByteString> dueKeys = new LinkedHashSet<>();

  KeyExpiry(ValkeyOptions options, ExpiryRule rule, ExpiryContext context) {
    this.options = options;
    this.rule = rule;
    filter = new ExpiryFilter(rule, context, /* samplesCompactions= */ false);
    definition = rule.formatDefinition();
  }

  /** Returns the name of the hash with the horizon. Applications pass it to the read function. */
  static String formatHorizonKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("horizon", Integer.toString(keySpace.keyColumnCount()));
  }

  static long readTime(Jedis client) {
    return Long.parseLong(client.time().getFirst());
  }

  /**
   * Stores the horizon and the read function. A sink without progress on a prefix without keys
   * starts a new horizon, because the stored one belongs to keys that are gone.
   */
  void prepareKeySpace(Jedis client, SinkClaim claim, boolean isNew)
      throws SinkException, IOException {
    long now = readTime(client);
    Mode mode = isNew && !hasOtherWriters(client, claim) ? Mode.REPLACE : Mode.CREATE;
    long horizon = isNew ? filter.computeFirstHorizon(now) : filter.computeNextHorizon(now);
    if (!tryStoreHorizon(client, mode, horizon, now)) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ExpiryRule.describeOtherDefinition("the key prefix " + options.keySpace().prefix()),
          null);
    }
    if (rule.windows().isPresent()) {
      client.functionLoadReplace(
          "#!lua name=epochlog_windows\n" + Script.readSource("decimals.lua", "windows.lua"));
    }
  }

  /** See {@link ExpiryFilter#convertRows}. */
  RowBatch convertRows(RowBatch rows) {
    pacer.recordChanges(rows.getRowCount());
    return filter.convertRows(rows);
  }

  /** A commit can end between two vnodes, so a change keeps its vnode. */
  ChangeBatch convertChanges(ChangeBatch changes) {
    pacer.recordChanges(changes.getRows().getRowCount());
    return filter.convertChanges(changes, /* mergesVnodes= */ false);
  }

  /** Notes the groups that need a compaction, among those that a commit has merged. */
  void recordGroups(List<Group> groups) {
    for (Group group : groups) {
      if (rule.windows().isPresent()
          && dueKeys.size() < MAX_DUE_KEY_COUNT
          && BucketMerger.needsCompaction(requireNonNull(group.values[0]))) {
        dueKeys.add(ByteString.copyFrom(group.key));
      }
    }
  }

  void reportCounts() {
    filter.reportCounts();
  }

  /** Raises the horizon, and removes what has expired for a limited time. */
  void sweepKeys(Jedis client, CommitScript script, boolean isForced)
      throws SinkException, IOException {
    if (!pacer.tryStartSweep(isForced)) {
      return;
    }
    long now = readTime(client);
    if (!tryStoreHorizon(client, Mode.RAISE, filter.computeNextHorizon(now), now)) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          formatHorizonKey(options.keySpace()) + " was deleted or replaced",
          null);
    }
    ExpiryScan scan = new ExpiryScan(client, options, script.getLayout(), filter.getHorizon());
    boolean hasMorePages = true;
    while ((hasMorePages || !dueKeys.isEmpty()) && pacer.hasTimeLeft()) {
      // The scan advances in every sweep, however many compactions are requested.
      if (hasMorePages && dueKeys.size() < MAX_DUE_KEY_COUNT) {
        hasMorePages = scan.tryScanPage(dueKeys::add);
      }
      List<ByteString> keys = dueKeys.stream().limit(SWEEP_KEY_COUNT).toList();
      KeySweep sweep = new KeySweep(client, rule, script.getLayout(), filter.getHorizon());
      if (!keys.isEmpty() && script.tryCommitKeys(keys, sweep::planWrites)) {
        keys.forEach(dueKeys::remove);
      }
    }
    pacer.finishSweep(hasMorePages || !dueKeys.isEmpty());
  }

  private boolean tryStoreHorizon(Jedis client, Mode mode, long horizon, long now) {
    Object stored =
        Script.HORIZON.runScript(
            client,
            Script.encodeStrings(List.of(formatHorizonKey(options.keySpace()))),
            Script.encodeStrings(List.of(definition, Long.toString(horizon), mode.name())));
    if (stored instanceof byte[] text) {
      filter.setTimes(Long.parseLong(new String(text, UTF_8)), now);
    }
    return stored instanceof byte[];
  }

  /** Returns whether another sink may still write the prefix, with the stored definition. */
  private boolean hasOtherWriters(Jedis client, SinkClaim claim) throws IOException, SinkException {
    if (claim.ownershipContext().isEmpty()) {
      return false;
    }
    List<JobRecord> catalog = claim.ownershipContext().get().catalog().listJobs();
    return RecordedWriter.readWriters(client, options.keySpace()).stream()
        .anyMatch(
            writer ->
                !writer.record().getSinkId().equals(claim.sinkId().toString())
                    && !writer.hasEndedIn(catalog)
                    && !client.hexists(writer.getProgressKey(), KeySpaceOwnership.FENCED_FIELD));
  }
}
