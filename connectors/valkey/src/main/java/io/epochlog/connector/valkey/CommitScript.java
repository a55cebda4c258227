package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * Commits the changes of some vnodes: it locks their keys, reads them, merges the changes in the
 * worker, and writes the results with the progress, unless another client has changed a value
 * since. That is cheapest in a {@link HashTransaction}. Otherwise {@code commit.lua} compares and
 * writes.
 *
 * <p>The changes of one vnode can exceed the heap. Such a <i>large commit</i> locks all keys, and
 * stages the writes of all parts but the last in a hash, with the state of each key that a later
 * part may change again.
 */
final class CommitScript {
  /** What the script does after its checks. */
  private enum Mode {
    CHECK_READS,
    COMMIT_ALL_PARTS,
    END_TRANSACTION,

    /** Keeps the lock, and leaves the other parts to {@link KeyLock#continueCommit}. */
    COMMIT_FIRST_PART
  }

  /** Replaces the progress entry of {@code vnode}, which thereby advances by {@code rowCount}. */
  record EntryUpdate(int vnode, String nextEntry, long rowCount) {}

  /** Plans the writes of a commit without rows, whose groups are locked and have been read. */
  interface KeyPlanning {
    void planWrites(List<Group> groups, CommitPart part, SharedState shared) throws SinkException;
  }

  private interface Planning {
    void planWrites(SharedState shared) throws SinkException;
  }

  private static final byte[] STAGED_STATE_PREFIX = "state:".getBytes(UTF_8);
  private static final Long COMMITTED = 1L;
  private static final Long REVOKED = -1L;

  /**
   * {@code WATCH} also reports a write to an application's own field of a hash. This many commits
   * then compare only the sink's fields.
   */
  private static final int UNWATCHED_COMMIT_COUNT = 32;

  private final Jedis client;
  private final ValkeyOptions options;
  private final RowLayout layout;
  private final @Nullable ChangeFilter filter;
  private final String token;
  private final List<byte[]> scriptKeys;
  private final byte[] stagingKey;
  private final byte[] progressKey;
  private final KeyLock lock;
  private final ListedKeyCache listedKeys;
  private final int maxTransactionKeyCount;
  private Consumer<PartPlanner> mergeListener = _ -> {};
  private @Nullable SharedState shared;
  private byte[] releaseCursor = ScanParams.SCAN_POINTER_START_BINARY;
  private @Nullable RepeatedKeys repeatedKeys;
  private boolean isWatching;
  private int unwatchedCommitCount;
  private long scriptCount;
  private int stagedPartCount;

  CommitScript(
      Jedis client,
      ValkeyOptions options,
      SinkClaim claim,
      RowLayout layout,
      @Nullable ChangeFilter filter,
      String token,
      ListedKeyCache listedKeys)
      throws IOException {
    this.client = client;
    this.options = options;
    this.layout = layout;
    this.filter = filter;
    this.token = token;
    this.listedKeys = listedKeys;
    maxTransactionKeyCount = ServerChecks.readMaxTransactionKeyCount(client);
    KeySpace keySpace = options.keySpace();
    scriptKeys = CommitKeys.listKeys(keySpace, claim);
    progressKey = keySpace.formatProgressKey(claim.sinkId().toString()).getBytes(UTF_8);
    stagingKey = Bytes.concat(progressKey, (":staged:" + token).getBytes(UTF_8));
    lock = new KeyLock(scriptKeys, token, keySpace.prefix());
  }

  /** Returns the number of changes at which a commit should take no further vnode. */
  int getTargetChangeCount() {
    // A quarter balances the fixed cost of a commit with a quadratic one of WATCH.
    return isWatching ? maxTransactionKeyCount / 4 : Integer.MAX_VALUE;
  }

  /** Applies the remaining parts of every large commit on the prefix whose progress is stored. */
  void finishLargeCommits(Consumer<String> stepListener) {
    while (lock.continueCommit(client)) {
      stepListener.accept("applying the parts of a large commit");
    }
  }

  /**
   * Uploads the writes of changes that the next {@link #tryCommit} applies before its own. Returns
   * false like that method.
   *
   * @param repeated has the keys of all parts
   */
  boolean tryStagePart(List<Change> changes, RepeatedKeys repeated)
      throws SinkException, IOException {
    repeatedKeys = repeated;
    PartPlanner planner = new PartPlanner(client, options, layout, filter, changes);
    if (stagedPartCount == 0) {
      lock.selectAllKeys();
    }
    if (!tryPlanPart(planner, state -> planChanges(planner, state), true)) {
      return false;
    }
    stagedPartCount++;
    CommandArguments command =
        new CommandArguments(Protocol.Command.HSET)
            .add(stagingKey)
            .add("part:" + stagedPartCount)
            .add(planner.getPart().packWithReads(!requireNonNull(shared).comparesReads()));
    for (Group group : planner.listGroups(repeated::mightRepeat)) {
      command.add(Bytes.concat(STAGED_STATE_PREFIX, group.key)).add(group.packState());
    }
    client.getConnection().executeCommand(command);
    Script.CHECK_PART.runScript(
        client,
        scriptKeys,
        Script.encodeStrings(List.of(token, Integer.toString(stagedPartCount))));
    return true;
  }

  /**
   * Returns false, having changed nothing, if a value has changed since it was read or the lock was
   * revoked. All changes must then be passed again, from the first part.
   */
  boolean tryCommit(List<Change> changes, List<EntryUpdate> updates)
      throws SinkException, IOException {
    PartPlanner planner = new PartPlanner(client, options, layout, filter, changes);
    return tryCommit(planner, state -> planChanges(planner, state), updates);
  }

  /** Does the work on the key list that commits have deferred, if that is due. */
  void mergeKeyList() {
    if (shared != null) {
      shared.keyList().mergeDueUpdates();
    }
  }

  /** Forgets one page of the keys that users have deleted on purpose, if a commit has seen any. */
  void releaseDeletedKeys() throws SinkException, IOException {
    if (!lock.hasReleasedKeys() || !options.hasLockingWorkers() || !layout.isGrouped()) {
      return;
    }
    ScanResult<Map.Entry<byte[], byte[]>> page =
        client.hscan(
            KeyList.formatReleasedKey(options.keySpace()).getBytes(UTF_8),
            releaseCursor,
            new ScanParams().count(ServerChecks.SCAN_KEY_COUNT));
    releaseCursor = page.getCursorAsBytes();
    PartPlanner planner = new PartPlanner(client, options, layout, null, List.of());
    page.getResult().forEach(entry -> planner.addGroup(ByteString.copyFrom(entry.getKey())));
    // After a conflict, a later commit finds the keys again.
    tryCommit(planner, planner::planReleases, List.of());
  }

  /** {@code listener} gets the groups with their merged values, before those are committed. */
  void setMergeListener(Consumer<List<Group>> listener) {
    mergeListener = planner -> listener.accept(planner.listGroups());
  }

  RowLayout getLayout() {
    return layout;
  }

  /** Commits writes without rows. Returns false, having changed nothing, after a conflict. */
  boolean tryCommitKeys(List<ByteString> keys, KeyPlanning planning)
      throws SinkException, IOException {
    PartPlanner planner = new PartPlanner(client, options, layout, null, List.of());
    keys.forEach(planner::addGroup);
    return tryCommit(
        planner,
        state -> planning.planWrites(planner.listGroups(), planner.getPart(), state),
        List.of());
  }

  /** Frees the lock and the server's memory after a failure. */
  void abortCommit() {
    stagedPartCount = 0;
    lock.releaseLock(client);
    if (isWatching) {
      client.unwatch();
    }
  }

  private void planChanges(PartPlanner planner, SharedState state) throws SinkException {
    planner.planChanges(state);
    mergeListener.accept(planner);
  }

  private boolean tryCommit(PartPlanner planner, Planning planning, List<EntryUpdate> updates)
      throws SinkException, IOException {
    boolean isLarge = stagedPartCount > 0;
    if (!isLarge) {
      lock.selectKeys(planner.listGroups());
    }
    if (!tryPlanPart(planner, planning, isLarge)) {
      return false;
    }
    // A worker of release 0.5.0 would neither wait for the remaining parts nor apply them.
    Mode mode =
        isLarge && !requireNonNull(shared).comparesReads()
            ? Mode.COMMIT_FIRST_PART
            : Mode.COMMIT_ALL_PARTS;
    if (!tryRunScript(isWatching ? Mode.END_TRANSACTION : mode, planner.getPart(), updates)) {
      return false;
    }
    requireNonNull(shared).keyList().recordCommit(planner.listGroups(), layout.tag());
    unwatchedCommitCount = Math.max(0, unwatchedCommitCount - 1);
    scriptCount++;
    repeatedKeys = null;
    stagedPartCount = 0;
    lock.recordCommit();
    if (mode == Mode.COMMIT_FIRST_PART) {
      finishLargeCommits(_ -> {});
    }
    return true;
  }

  private boolean tryPlanPart(PartPlanner planner, Planning planning, boolean isLarge)
      throws SinkException, IOException {
    try {
      if (stagedPartCount > 0) {
        if (!lock.renewLock(client)) {
          lock.recordRevocation();
          abortCommit();
          return false;
        }
        readStagedStates(planner);
        addReads(new ReadBatch(client, planner.getPart()), planner, true).handleReplies();
      } else if (isLarge || !tryReadBehindRequest(planner)) {
        acquireLock();
        addReads(new ReadBatch(client, planner.getPart()), planner, isLarge).handleReplies();
      }
      if (listedKeys.recordReplacementCount(lock.getReplacementCount())) {
        planner.listGroups().forEach(group -> group.isKnownListed = false);
      }
      planning.planWrites(requireNonNull(shared));
      return true;
    } catch (SinkException e) {
      // Another connection may have written between two of the reads.
      stagedPartCount = 0;
      if (tryRunScript(Mode.CHECK_READS, planner.getPart(), List.of())) {
        throw planner.reportFailure(e);
      }
      return false;
    }
  }

  /** Saves a round trip if the lock is free. */
  private boolean tryReadBehindRequest(PartPlanner planner) throws SinkException {
    if (shared == null || lock.wasContended()) {
      return false;
    }
    ReadBatch batch = new ReadBatch(client, planner.getPart());
    batch.requestLock(lock);
    return addReads(batch, planner, false).handleRepliesIfGranted(this::isStateCurrent, lock);
  }

  private ReadBatch addReads(ReadBatch batch, PartPlanner planner, boolean isLarge) {
    SharedState state = requireNonNull(shared);
    List<Group> groups = planner.listGroups();
    boolean wasWatching = isWatching;
    // An upsert has no stored values with which to undo a write.
    isWatching =
        layout.isGrouped()
            && !isLarge
            && !state.comparesReads()
            && unwatchedCommitCount == 0
            && !groups.isEmpty()
            && groups.size() <= maxTransactionKeyCount;
    if (isWatching || wasWatching) {
      batch.watchHashes(isWatching ? groups : List.of());
    }
    return planner.addReads(batch, state);
  }

  private void acquireLock() throws IOException {
    lock.acquireLock(client);
    while (!isStateCurrent()) {
      shared = SharedState.readState(client, options, layout, listedKeys, lock.getStateVersion());
      lock.acquireLock(client);
    }
  }

  private boolean isStateCurrent() {
    return shared != null && shared.version().equals(lock.getStateVersion());
  }

  private void readStagedStates(PartPlanner planner) {
    List<Group> groups = planner.listGroups(requireNonNull(repeatedKeys)::mightRepeat);
    byte[][] fields =
        groups.stream()
            .map(group -> Bytes.concat(STAGED_STATE_PREFIX, group.key))
            .toArray(byte[][]::new);
    List<byte[]> states = fields.length == 0 ? List.of() : client.hmget(stagingKey, fields);
    for (int index = 0; index < fields.length; index++) {
      if (states.get(index) != null) {
        Group group = groups.get(index);
        group.restoreState(states.get(index));
        if (layout.isGrouped()) {
          planner
              .getPart()
              .requireStagedValues(
                  new CommitPart.FieldValues(
                      group.key, layout.fields(), Arrays.asList(group.values.clone())));
        }
      }
    }
  }

  private boolean tryRunScript(Mode mode, CommitPart part, List<EntryUpdate> updates) {
    MessagePack progressFields = new MessagePack();
    long rowCount = 0;
    for (EntryUpdate update : updates) {
      progressFields.addString(NumberText.formatInteger(update.vnode()));
      progressFields.addString(update.nextEntry().getBytes(UTF_8));
      rowCount += update.rowCount();
    }
    List<byte[]> arguments =
        new ArrayList<>(
            Script.encodeStrings(
                List.of(
                    mode.name(),
                    token,
                    Long.toString(scriptCount),
                    requireNonNull(shared).version(),
                    Integer.toString(stagedPartCount),
                    Long.toString(rowCount))));
    arguments.add(MessagePack.packValues(progressFields));
    Object result;
    if (mode == Mode.END_TRANSACTION) {
      result =
          new HashTransaction(client, progressKey, token.getBytes(UTF_8), part)
              .runTransaction(scriptKeys, arguments, lock.getErrorCount());
      unwatchedCommitCount = result == null ? UNWATCHED_COMMIT_COUNT : 0;
    } else {
      arguments.add(part.packWithReads(mode == Mode.COMMIT_FIRST_PART));
      result = Script.COMMIT.runScript(client, scriptKeys, arguments);
    }
    if (REVOKED.equals(result)) {
      lock.recordRevocation();
    }
    if (!COMMITTED.equals(result)) {
      abortCommit();
    }
    return COMMITTED.equals(result);
  }
}
