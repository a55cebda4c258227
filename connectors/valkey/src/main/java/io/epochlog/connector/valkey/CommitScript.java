package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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
 * worker, and has {@code commit.lua} write the results with the progress.
 *
 * <p>The changes of one vnode can exceed the heap. Such a <i>large commit</i> locks all keys, and
 * stages the writes of all parts but the last in a hash, with the state of each key that a later
 * part may change again.
 */
final class CommitScript {
  /** What {@code commit.lua} does after its checks. */
  private enum Mode {
    CHECK_READS,
    COMMIT_ALL_PARTS,

    /** Keeps the lock, and leaves the other parts to {@link KeyLock#continueCommit}. */
    COMMIT_FIRST_PART
  }

  /** Replaces the progress entry of {@code vnode}, which thereby advances by {@code rowCount}. */
  record EntryUpdate(int vnode, String nextEntry, long rowCount) {}

  private interface Planning {
    void planWrites(SharedState shared) throws SinkException;
  }

  private static final byte[] STAGED_STATE_PREFIX = "state:".getBytes(UTF_8);
  private static final Long COMMITTED = 1L;
  private static final Long REVOKED = -1L;

  private final Jedis client;
  private final ValkeyOptions options;
  private final SinkClaim claim;
  private final RowLayout layout;
  private final @Nullable ChangeFilter filter;
  private final String token;
  private final List<byte[]> scriptKeys;
  private final byte[] stagingKey;
  private final KeyLock lock;
  private @Nullable SharedState shared;
  private byte[] releaseCursor = ScanParams.SCAN_POINTER_START_BINARY;
  private @Nullable RepeatedKeys repeatedKeys;
  private boolean isRetry;
  private long scriptCount;
  private int stagedPartCount;

  CommitScript(
      Jedis client,
      ValkeyOptions options,
      SinkClaim claim,
      RowLayout layout,
      @Nullable ChangeFilter filter,
      String token) {
    this.client = client;
    this.options = options;
    this.claim = claim;
    this.layout = layout;
    this.filter = filter;
    this.token = token;
    KeySpace keySpace = options.keySpace();
    scriptKeys = CommitKeys.listKeys(keySpace, claim);
    stagingKey =
        (keySpace.formatProgressKey(claim.sinkId().toString()) + ":staged:" + token)
            .getBytes(UTF_8);
    lock = new KeyLock(scriptKeys, token, keySpace.prefix());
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
    if (!tryPlanPart(planner, state -> planner.planChanges(state, false), true)) {
      return false;
    }
    stagedPartCount++;
    CommandArguments command =
        new CommandArguments(Protocol.Command.HSET)
            .add(stagingKey)
            .add("part:" + stagedPartCount)
            .add(planner.getPart().packCommands());
    for (Group group : planner.listGroups(repeated::mightRepeat)) {
      command.add(Bytes.concat(STAGED_STATE_PREFIX, group.key)).add(group.packState());
    }
    client.getConnection().executeCommand(command);
    return true;
  }

  /**
   * Returns false, having changed nothing, if a value has changed since it was read or the lock was
   * revoked. All changes must then be passed again, from the first part.
   */
  boolean tryCommit(List<Change> changes, List<EntryUpdate> updates)
      throws SinkException, IOException {
    PartPlanner planner = new PartPlanner(client, options, layout, filter, changes);
    boolean assumesNewKeys = stagedPartCount == 0 && !isRetry;
    isRetry = !tryCommit(planner, state -> planner.planChanges(state, assumesNewKeys), updates);
    return !isRetry;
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

  /** Frees the lock and the server's memory after a failure. */
  void abortCommit() {
    stagedPartCount = 0;
    lock.releaseLock(client);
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
    if (!tryRunScript(mode, planner.getPart(), updates)) {
      return false;
    }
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
        readStagedStates(planner.listGroups(requireNonNull(repeatedKeys)::mightRepeat));
        planner.sendReads(requireNonNull(shared)).handleReplies();
      } else if (isLarge || !tryReadBehindRequest(planner)) {
        acquireLock();
        planner.sendReads(requireNonNull(shared)).handleReplies();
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
    lock.sendRequest(client.getConnection());
    return planner.sendReads(shared).handleRepliesIfGranted(this::isStateCurrent, lock);
  }

  private void acquireLock() throws IOException {
    lock.acquireLock(client);
    while (!isStateCurrent()) {
      shared = SharedState.readState(client, options, claim, layout, lock.getStateVersion());
      lock.acquireLock(client);
    }
  }

  private boolean isStateCurrent() {
    return shared != null && shared.version().equals(lock.getStateVersion());
  }

  private void readStagedStates(List<Group> groups) {
    byte[][] fields =
        groups.stream()
            .map(group -> Bytes.concat(STAGED_STATE_PREFIX, group.key))
            .toArray(byte[][]::new);
    List<byte[]> states = fields.length == 0 ? List.of() : client.hmget(stagingKey, fields);
    for (int index = 0; index < fields.length; index++) {
      if (states.get(index) != null) {
        groups.get(index).restoreState(states.get(index));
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
    Collections.addAll(arguments, MessagePack.packValues(progressFields), part.packCommands());
    Object result = Script.COMMIT.runScript(client, scriptKeys, arguments);
    if (result.equals(REVOKED)) {
      lock.recordRevocation();
    }
    if (!result.equals(COMMITTED)) {
      abortCommit();
    }
    return result.equals(COMMITTED);
  }
}
