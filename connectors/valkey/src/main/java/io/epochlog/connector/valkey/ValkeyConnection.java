package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.UpdateBeforeFilter;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.ownership.ShardListCheck;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * One sink task's connection. A script blocks the server's readers, so a commit runs as several
 * short scripts. Each applies all changes of some vnodes together with their progress. After a
 * failure between two of them, the next claim shows which vnodes have advanced.
 */
final class ValkeyConnection implements SinkConnection {
  /**
   * A script takes no further vnode once it has this many changes or vnodes. It then keeps readers
   * waiting for about 2 ms.
   */
  private static final int MAX_SCRIPT_ITEM_COUNT = 640;

  /**
   * The limit doubles with each script and falls after a conflict, so that an unreliable connection
   * or one beside a busy writer without locks commits some vnodes.
   */
  private static final int FIRST_SCRIPT_ITEM_COUNT = 128;

  private static final int VNODES_PER_COMMAND = 512;

  /** Bounds the changes that await a pair, and those of a part under the least memory limit. */
  private static final int MIN_PART_HEAP_BYTES = 256 << 10;

  /** A transaction of this many changes keeps readers waiting for about 10 ms. */
  private static final int MAX_PART_HEAP_BYTES = 1 << 20;

  /** A script that compares and writes a staged part takes twice as long for each change. */
  private static final int MAX_STAGED_HEAP_BYTES = MAX_PART_HEAP_BYTES / 2;

  /**
   * The buffer and the cache of listed keys take half of the memory limit. The rest is for a batch
   * of changes, and in a commit for a part's changes with their stored values, results and
   * encoding.
   */
  private static final int LIMIT_BYTES_PER_PART_BYTE = 6;

  private static final int LIMIT_BYTES_PER_CACHE_BYTE = 8;

  static final String SEQUENCE_SUM_FIELD = "sequence_sum";

  private final ValkeyOptions options;
  private final SinkClaim claim;
  private final @Nullable ChangeFilter filter;
  private final ValkeySession session;
  private final ChangeEncoder encoder;
  private final String progressKey;

  /** Distinguishes the connections of one generation. */
  private final String token = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());

  private final ListedKeyCache listedKeys = new ListedKeyCache();
  private final ChangeBuffer buffer = new ChangeBuffer();
  private final List<VnodeProgress> progress = new ArrayList<>();
  private final UpdateBeforeFilter<Change> updateFilter =
      new UpdateBeforeFilter<>(Change.CODEC, MIN_PART_HEAP_BYTES, buffer::addChange);
  private Consumer<String> stepListener = _ -> {};
  private @Nullable CommitScript commitScript;
  private ExpiryContext expiryContext = ExpiryContext.NONE;
  private @Nullable KeyExpiry expiry;
  private String countsKey;
  private long partLimitBytes = MIN_PART_HEAP_BYTES;
  private int scriptItemCount = FIRST_SCRIPT_ITEM_COUNT;
  private long recordedTimeline;
  private boolean wasAccepted;
  private boolean isUrlUnreachable;

  ValkeyConnection(ValkeyOptions options, SinkClaim claim, @Nullable ChangeFilter filter) {
    this.options = options;
    this.claim = claim;
    this.filter = filter;
    session = ValkeySession.createForSinkTask(options, claim.shardIndex());
    encoder = new ChangeEncoder(options);
    progressKey = options.keySpace().formatProgressKey(claim.sinkId().toString());
    countsKey = options.formatCountsKey();
  }

  /** Returns the stored progress of each of {@code vnodes}, which can be missing. */
  static List<VnodeProgress> readProgress(Jedis client, String progressKey, VnodeRange vnodes) {
    List<VnodeProgress> stored = new ArrayList<>();
    for (int start = vnodes.start(); start < vnodes.end(); start += VNODES_PER_COMMAND) {
      String[] fields =
          IntStream.range(start, Math.min(vnodes.end(), start + VNODES_PER_COMMAND))
              .mapToObj(Integer::toString)
              .toArray(String[]::new);
      for (String entry : client.hmget(progressKey, fields)) {
        stored.add(parseEntry(vnodes.start() + stored.size(), entry));
      }
    }
    return stored;
  }

  @Override
  public void setMemoryLimit(long limitBytes) {
    listedKeys.setLimitBytes(limitBytes / LIMIT_BYTES_PER_CACHE_BYTE);
    buffer.setLimitBytes(limitBytes / 2 - limitBytes / LIMIT_BYTES_PER_CACHE_BYTE);
    partLimitBytes =
        Math.clamp(
            limitBytes / LIMIT_BYTES_PER_PART_BYTE, MIN_PART_HEAP_BYTES, MAX_PART_HEAP_BYTES);
  }

  @Override
  public void setRecordedStore(StoreIdentity store) {
    recordedTimeline = store.timeline();
    wasAccepted = !store.systemId().isEmpty();
  }

  @Override
  public void setClaimListener(Consumer<String> listener) {
    stepListener = listener;
  }

  @Override
  public void setExpiryContext(ExpiryContext context) {
    expiryContext = context;
  }

  @Override
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
    ServerAddress address = options.shards().get(claim.shardIndex());
    stepListener.accept("connecting to " + address);
    return session.runCall(
        client -> {
          ServerChecks.identifyPrimary(client, address);
          List<VnodeProgress> starts =
              claim.ownershipContext().isPresent() ? acquireKeySpace(client, initial) : initial;
          prepareExpiry(client);
          stepListener.accept("writing its progress to " + address);
          for (List<VnodeProgress> part : Lists.partition(starts, FIRST_SCRIPT_ITEM_COUNT)) {
            List<String> arguments =
                new ArrayList<>(
                    List.of(
                        Long.toString(claim.generation().value()),
                        token,
                        Boolean.toString(!progress.isEmpty())));
            for (VnodeProgress start : part) {
              Collections.addAll(
                  arguments,
                  Integer.toString(start.vnode()),
                  start.isMissing() ? "" : formatPosition(start));
            }
            for (Object entry :
                (List<?>)
                    Script.CLAIM.runScript(
                        client,
                        CommitKeys.listKeys(options.keySpace(), claim),
                        Script.encodeStrings(arguments))) {
              progress.add(
                  parseEntry(
                      claim.vnodes().start() + progress.size(),
                      entry instanceof byte[] bytes ? new String(bytes, UTF_8) : null));
            }
          }
          commitScript =
              new CommitScript(
                  client,
                  options,
                  claim,
                  RowLayout.create(options, claim, countsKey),
                  filter,
                  token,
                  listedKeys);
          if (expiry != null) {
            commitScript.setMergeListener(expiry::recordGroups);
          }
          commitScript.finishLargeCommits(stepListener);
          return List.copyOf(progress);
        });
  }

  /**
   * All servers count as one system. Every copy of a database has each script whole or not at all,
   * so the log can repair whichever one becomes the primary.
   */
  @Override
  public StoreIdentity identifyStore() throws SinkException {
    return session.runCall(
        client -> {
          String primaryId =
              ServerChecks.identifyPrimary(client, options.shards().get(claim.shardIndex()));
          long timeline =
              (Long)
                  Script.TIMELINE.runScript(
                      client,
                      List.of(progressKey.getBytes(UTF_8)),
                      Script.encodeStrings(List.of(primaryId, Long.toString(recordedTimeline))));
          return new StoreIdentity(
              "valkey", timeline, options.keySpace().prefix(), "", "", primaryId);
        });
  }

  /**
   * A sink records itself before its first row, and every copy of a database has a prefix of the
   * writes. So if only other writers have a record and progress, the keys are theirs.
   */
  @Override
  public boolean hasRowsWithoutProgress() throws SinkException {
    return session.runCall(
        client -> {
          if (client.hexists(progressKey, SEQUENCE_SUM_FIELD)) {
            return false;
          }
          List<RecordedWriter> writers = RecordedWriter.readWriters(client, options.keySpace());
          boolean areKeysOfOtherWriters =
              writers.stream().noneMatch(writer -> writer.getProgressKey().equals(progressKey))
                  && writers.stream()
                      .anyMatch(
                          writer -> client.hexists(writer.getProgressKey(), SEQUENCE_SUM_FIELD));
          return !areKeysOfOtherWriters
              && ServerChecks.hasKeys(client, options.keySpace(), stepListener);
        });
  }

  @Override
  public List<VnodeProgress> readClaimedProgress() throws SinkException {
    List<VnodeProgress> stored =
        session.runCall(client -> readProgress(client, progressKey, claim.vnodes()));
    if (!stored.equals(progress) || hasOtherPrimary()) {
      return List.of();
    }
    sweepKeys(/* isForced= */ true);
    return stored;
  }

  @Override
  public boolean hasUnreachableHost() {
    return isUrlUnreachable;
  }

  /**
   * An endpoint can move to a promoted replica while open connections stay with the former primary.
   */
  private boolean hasOtherPrimary() throws SinkException {
    String connectedId = session.runCall(ServerChecks::readRunId);
    try {
      String currentId =
          ValkeySession.runOnce(options, claim.shardIndex(), ServerChecks::readRunId);
      isUrlUnreachable = false;
      return !currentId.equals(connectedId);
    } catch (SinkException _) {
      // A server without a free client slot must not cost the sink its working connection.
      isUrlUnreachable = true;
      return false;
    }
  }

  @Override
  public OptionalLong readSequenceSum() throws SinkException {
    return session.runCall(
        client ->
            OptionalLong.of(
                Long.parseLong(
                    Objects.requireNonNullElse(
                        client.hget(progressKey, SEQUENCE_SUM_FIELD), "0"))));
  }

  @Override
  public void writeRows(RowBatch rows) throws SinkException {
    RowBatch stored = expiry == null ? rows : expiry.convertRows(rows);
    addChanges(stored.getRowCount(), row -> encoder.encodeRow(stored, row));
  }

  @Override
  public boolean writeChanges(ChangeBatch changes) throws SinkException {
    ChangeBatch stored = expiry == null ? changes : expiry.convertChanges(changes);
    addChanges(stored.getRows().getRowCount(), row -> encoder.encodeChange(stored, row));
    return true;
  }

  @Override
  public void commitRows(List<ProgressUpdate> updates) throws SinkException {
    for (ProgressUpdate update : updates) {
      VnodeProgress current = progress.get(update.progress().vnode() - claim.vnodes().start());
      if (current.nextSequence() != update.expectedSequence()) {
        throw new SinkException(
            SinkException.Kind.FENCED,
            "vnode %d has sequence %d; expected %d"
                .formatted(current.vnode(), current.nextSequence(), update.expectedSequence()),
            null);
      }
    }
    CommitScript script = requireNonNull(commitScript);
    session.runCall(
        _ -> {
          updateFilter.flushRows();
          try {
            for (int start = 0; start < updates.size(); ) {
              start += tryCommitVnodes(script, updates.subList(start, updates.size()), null);
            }
            script.releaseDeletedKeys();
            script.mergeKeyList();
          } catch (SinkException | JedisDataException e) {
            try (Closeable _ = script::abortCommit) {
              throw e;
            }
          }
          buffer.clearChanges();
          return true;
        });
    if (expiry != null) {
      expiry.reportCounts();
      sweepKeys(/* isForced= */ false);
    }
  }

  @Override
  public void abort() {
    session.close();
  }

  @Override
  public void close() {
    try (session;
        updateFilter) {
      buffer.clearChanges();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs the checks of a claim, and returns the progress to store where the server has none. */
  private List<VnodeProgress> acquireKeySpace(Jedis client, List<VnodeProgress> initial)
      throws SinkException, IOException {
    boolean hasProgress = client.hexists(progressKey, SEQUENCE_SUM_FIELD);
    if (!hasProgress && initial.stream().allMatch(VnodeProgress::isMissing)) {
      // This claim cannot be accepted, and a record would mislead hasRowsWithoutProgress.
      return initial;
    }
    SuccessionCheck succession = new SuccessionCheck(options, claim, wasAccepted, stepListener);
    if (!hasProgress) {
      succession.checkShards(client);
    }
    if (options.hasLockingWorkers()) {
      client.hset(CommitKeys.LOCKING_WRITERS_KEY, progressKey, "");
    }
    new KeySpaceOwnership(client, options, claim, stepListener).acquireKeySpace(initial);
    if (initial.stream().noneMatch(VnodeProgress::isMissing) && client.hlen(progressKey) == 0) {
      ValkeyShardRegistry registry = new ValkeyShardRegistry(client, options, claim, stepListener);
      new ShardListCheck(
              claim,
              options.shards().size(),
              registry,
              ShardListCheck.isComparisonRequired(claim, wasAccepted))
          .registerSink(registry);
    }
    countsKey = CountLayouts.registerLayouts(client, options, claim);
    return succession.limitStart(client, initial, hasProgress);
  }

  private void prepareExpiry(Jedis client) throws SinkException, IOException {
    if (options.expiryRule().isPresent()) {
      expiry = new KeyExpiry(options, options.expiryRule().get(), expiryContext);
      boolean isNew =
          !client.hexists(progressKey, SEQUENCE_SUM_FIELD)
              && !ServerChecks.hasKeys(client, options.keySpace(), stepListener);
      expiry.prepareKeySpace(client, claim, isNew);
    }
  }

  private void sweepKeys(boolean isForced) throws SinkException {
    session.runCall(
        client -> {
          if (expiry != null) {
            expiry.sweepKeys(client, requireNonNull(commitScript), isForced);
          }
          return true;
        });
  }

  private void addChanges(int rowCount, IntFunction<Change> changeByRow) throws SinkException {
    try {
      for (int row = 0; row < rowCount; row++) {
        Change change = changeByRow.apply(row);
        // An aggregate subtracts the first row of an update.
        if (options.aggregation().isPresent()) {
          buffer.addChange(change);
        } else {
          updateFilter.addRow(change);
        }
      }
    } catch (IOException e) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "cannot write a large transaction to a temporary file: " + e,
          e);
    }
  }

  /**
   * Commits the first of {@code updates}, and returns their number, or 0 after a conflict.
   *
   * @param repeated null until the changes have turned out to need several parts
   */
  private int tryCommitVnodes(
      CommitScript script, List<ProgressUpdate> updates, @Nullable RepeatedKeys repeated)
      throws IOException, SinkException {
    List<CommitScript.EntryUpdate> entries = new ArrayList<>();
    List<Change> part = new ArrayList<>();
    long partBytes = 0;
    while (entries.size() < updates.size()
        && Math.max(entries.size(), part.size()) < scriptItemCount
        && partBytes < partLimitBytes / 2) {
      ProgressUpdate update = updates.get(entries.size());
      VnodeProgress next = update.progress();
      entries.add(
          new CommitScript.EntryUpdate(
              next.vnode(), formatEntry(next), next.nextSequence() - update.expectedSequence()));
      ChangeBuffer.Reader changes = buffer.openReader(next.vnode());
      for (Change change = changes.readChange(); change != null; change = changes.readChange()) {
        // Readers must not see the state between the two rows of an update.
        if (partBytes
                >= (repeated == null
                    ? partLimitBytes
                    : Math.min(partLimitBytes, MAX_STAGED_HEAP_BYTES))
            && (change.operation() != Operation.UPDATE_AFTER || partBytes >= 2 * partLimitBytes)) {
          if (repeated == null) {
            part.clear();
            List<ProgressUpdate> selected = updates.subList(0, entries.size());
            return tryCommitVnodes(script, selected, findRepeatedKeys(selected));
          }
          if (!script.tryStagePart(part, repeated)) {
            return 0;
          }
          part = new ArrayList<>();
          partBytes = 0;
        }
        part.add(change);
        partBytes += change.estimateHeapBytes();
      }
    }
    if (!script.tryCommit(part, entries)) {
      scriptItemCount = Math.max(1, scriptItemCount / 4);
      return 0;
    }
    for (ProgressUpdate update : updates.subList(0, entries.size())) {
      progress.set(update.progress().vnode() - claim.vnodes().start(), update.progress());
    }
    scriptItemCount =
        Math.min(
            2 * scriptItemCount, Math.min(script.getTargetChangeCount(), MAX_SCRIPT_ITEM_COUNT));
    return entries.size();
  }

  private RepeatedKeys findRepeatedKeys(List<ProgressUpdate> updates) throws IOException {
    RepeatedKeys repeated = new RepeatedKeys();
    for (ProgressUpdate update : updates) {
      ChangeBuffer.Reader changes = buffer.openReader(update.progress().vnode());
      for (Change change = changes.readChange(); change != null; change = changes.readChange()) {
        repeated.addKey(change.key());
      }
    }
    return repeated;
  }

  private String formatEntry(VnodeProgress position) {
    return claim.generation().value() + " " + token + " " + formatPosition(position);
  }

  private static String formatPosition(VnodeProgress position) {
    return position.epoch().value() + " " + position.nextSequence();
  }

  private static VnodeProgress parseEntry(int vnode, @Nullable String entry) {
    if (entry == null) {
      return VnodeProgress.createMissing(vnode);
    }
    String[] parts = entry.split(" ", 4);
    return new VnodeProgress(vnode, new Epoch(Long.parseLong(parts[2])), Long.parseLong(parts[3]));
  }
}
