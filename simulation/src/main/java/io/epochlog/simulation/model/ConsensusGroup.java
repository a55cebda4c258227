package io.epochlog.simulation.model;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.state.EntryCompression;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What Raft guarantees, without Raft: one order of committed entries, and at most one leader that
 * can commit. A deposed leader learns of it late, and its entries in flight may or may not commit.
 */
public final class ConsensusGroup {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

  /** An appended entry, and the future of the member that appended it. */
  record Entry(byte[] batch, ConsensusMember origin, CompletableFuture<byte[]> result) {}

  /** The state after the first {@code entryCount} entries. */
  record Snapshot(int entryCount, byte[] bytes) {}

  private final World world;
  private final Draws draws;
  private final int memberCount;
  private final Map<String, ConsensusMember> membersByName = new LinkedHashMap<>();
  private final List<Entry> committedEntries = new ArrayList<>();
  private final ArrayDeque<Entry> uncommittedEntries = new ArrayDeque<>();

  /** The entries from before a rollback, while the operator can still restore them. */
  private @Nullable List<Entry> currentEntries;

  private boolean isLossAccepted;
  private @Nullable Snapshot snapshot;
  private @Nullable ConsensusMember leader;
  private int maxCommitMillis = 2;
  private double lostReplyProbability;

  /** Creates a group that elects a leader once most of its members have been added. */
  public ConsensusGroup(World world, int memberCount) {
    this.world = world;
    this.draws = world.getDraws();
    this.memberCount = memberCount;
    world.getCluster().schedule(Duration.ZERO, this::runTick);
  }

  /** Adds a member, in place of an earlier run of the same node. */
  public ConsensusMember addMember(FakeNode node, EventLoop loop) {
    ConsensusMember member = new ConsensusMember(world, this, node, loop);
    membersByName.put(node.getName(), member);
    return member;
  }

  /** Returns the node that can commit, if there is one. */
  public Optional<NodeId> findLeader() {
    return Optional.ofNullable(leader).map(ConsensusMember::getId);
  }

  public List<ConsensusMember> getMembers() {
    return List.copyOf(membersByName.values());
  }

  /** Sets the longest time of a commit, and how often an append fails although it commits. */
  public void setFaults(int newMaxCommitMillis, double newLostReplyProbability) {
    maxCommitMillis = newMaxCommitMillis;
    lostReplyProbability = newLostReplyProbability;
  }

  /** Deposes the leader, as a spurious election does. */
  public void startElection() {
    startElection(3000);
  }

  /** The deposed leader goes on answering for up to {@code maxStepDownMillis}. */
  public void startElection(int maxStepDownMillis) {
    List<ConsensusMember> candidates = listReachableMembers();
    if (2 * candidates.size() <= memberCount) {
      return;
    }
    while (!uncommittedEntries.isEmpty() && draws.drawChance(0.6)) {
      world.recordCoverage(Coverage.ENTRY_COMMITTED_BY_NEXT_LEADER);
      commitEntry(uncommittedEntries.remove());
    }
    uncommittedEntries.forEach(_ -> world.recordCoverage(Coverage.ENTRY_DISCARDED_BY_NEXT_LEADER));
    uncommittedEntries.clear();
    if (leader != null) {
      world.recordCoverage(Coverage.LEADER_CHANGED);
      leader.scheduleStepDown(draws.drawMillis(1, maxStepDownMillis));
    }
    leader = draws.drawElement(candidates);
    leader.scheduleTakeOver();
  }

  /** Stores a snapshot of a random member, from which restarted and lagging members recover. */
  public void takeSnapshot() {
    snapshot = draws.drawElement(getMembers()).captureSnapshot();
  }

  public int getEntryCount() {
    return committedEntries.size();
  }

  /**
   * Restores a backup with {@code entryCount} entries to the members, which must be stopped. The
   * reference keeps the current state, and no observer sees the entries that follow the backup.
   */
  public void restoreBackup(int entryCount) {
    currentEntries = List.copyOf(committedEntries);
    replaceEntries(currentEntries.subList(0, entryCount));
  }

  /** Undoes {@link #restoreBackup}. The members must be stopped. */
  public void restoreCurrentEntries() {
    replaceEntries(Objects.requireNonNull(currentEntries));
    currentEntries = null;
  }

  /** Makes the restored backup the reference, and lets the leaders accept the loss. */
  public void acceptLoss() {
    currentEntries = null;
    isLossAccepted = true;
    MetadataStateMachine reference = new MetadataStateMachine();
    committedEntries.forEach(entry -> reference.applyBatch(entry.batch()));
    world.setReferenceStateMachine(reference);
    world.notifyObservers(Observer::observeAcceptedLoss);
  }

  boolean isLossAccepted() {
    return isLossAccepted;
  }

  private void replaceEntries(List<Entry> entries) {
    committedEntries.clear();
    committedEntries.addAll(entries);
    uncommittedEntries.clear();
    snapshot = null;
    leader = null;
  }

  /**
   * Returns whether each reachable member has applied every entry and has the state of the
   * reference.
   */
  public boolean haveMembersConverged() {
    byte[] expected = serializeSnapshot(world.getReferenceStateMachine().captureSnapshot());
    return listReachableMembers().stream()
        .map(ConsensusMember::captureSnapshot)
        .allMatch(captured -> Arrays.equals(captured.bytes, expected));
  }

  static byte[] serializeSnapshot(ReplicatedStateMachine.Snapshot captured) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      captured.writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }

  List<Entry> getCommittedEntries() {
    return committedEntries;
  }

  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  boolean canCommit(ConsensusMember member) {
    return member.equals(leader)
        && member.isReachable()
        && 2 * listReachableMembers().size() > memberCount;
  }

  void appendEntry(Entry entry) {
    if (!entry.origin.equals(leader) || entry.origin.isDeposed()) {
      world.recordCoverage(Coverage.DEPOSED_LEADER_APPENDED);
      return;
    }
    uncommittedEntries.add(entry);
    world.getCluster().schedule(draws.drawMillis(1, maxCommitMillis), () -> commitThrough(entry));
    if (draws.drawChance(lostReplyProbability)) {
      world.recordCoverage(Coverage.APPEND_REPLY_LOST);
      entry.origin.scheduleFailure(entry.result, draws.drawMillis(1, maxCommitMillis).dividedBy(2));
    }
  }

  private void commitThrough(Entry last) {
    if (canCommit(last.origin) && uncommittedEntries.contains(last)) {
      while (uncommittedEntries.contains(last)) {
        commitEntry(uncommittedEntries.remove());
      }
      last.origin.scheduleCatchUp();
    }
  }

  private void commitEntry(Entry entry) {
    committedEntries.add(entry);
    if (currentEntries != null) {
      return;
    }
    try {
      EntryCompression.parseEntry(entry.batch).getCommandsList().forEach(this::applyToReference);
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void applyToReference(Command command) {
    world.notifyObservers(observer -> observer.observeBeforeCommand(command));
    CommandResult result = world.getReferenceStateMachine().applyCommand(command);
    if (result.hasError()) {
      world.notifyObservers(observer -> observer.observeRefusedCommand(command, result));
    } else {
      world.notifyObservers(observer -> observer.observeAppliedCommand(command));
    }
  }

  private List<ConsensusMember> listReachableMembers() {
    return membersByName.values().stream().filter(ConsensusMember::isReachable).toList();
  }

  private void runTick() {
    world.getCluster().schedule(TICK_INTERVAL, this::runTick);
    if (leader == null || (!leader.isReachable() && draws.drawChance(0.5))) {
      startElection();
    } else if (!uncommittedEntries.isEmpty()) {
      commitThrough(uncommittedEntries.getLast());
    }
    listReachableMembers().forEach(ConsensusMember::scheduleCatchUp);
  }
}
