package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.WriteTimer;
import io.epochlog.coordinator.consensus.storage.RaftDirectory;
import io.epochlog.coordinator.consensus.storage.SnapshotStore;
import io.epochlog.core.runtime.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;

/** Passes Ratis's callbacks, which arrive on several threads, to the coordinator's loop. */
final class RatisStateMachine extends BaseStateMachine {
  /** Called on the loop, in log order. */
  interface Listener {
    void applyCommand(LogEntryProto entry);

    void restoreSnapshot(InputStream state) throws IOException;

    /** This member has applied the first entry of its own term. */
    void startLeading(RaftServer.Division division, TermIndex firstEntry);

    /** This member may have lost its leadership. */
    void checkLeadership();
  }

  /** A command that only the leader of {@code term} may append. */
  record FencedCommand(long term, ByteString content) implements Message {
    @Override
    public ByteString getContent() {
      return content;
    }
  }

  private final EventLoop loop;
  private final RaftDirectory directory;
  private final Listener listener;
  private final StopSignal stopSignal;
  private final WriteTimer writeTimer = new WriteTimer();
  private volatile boolean paused;

  /** Confined to the thread that applies entries. */
  private TermIndex configurationEntry = TermIndex.INITIAL_VALUE;

  RatisStateMachine(
      EventLoop loop, RaftDirectory directory, Listener listener, StopSignal stopSignal) {
    this.loop = loop;
    this.directory = directory;
    this.listener = listener;
    this.stopSignal = stopSignal;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    reinitialize();
  }

  @Override
  public void pause() {
    paused = true;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public void reinitialize() throws IOException {
    SnapshotStore snapshots = directory.getSnapshots();
    snapshots.adoptNewestFile();
    TermIndex position = snapshots.getPosition();
    if (position.getIndex() > getLastAppliedTermIndex().getIndex()) {
      try (InputStream state = snapshots.openState(position)) {
        stopSignal.runAndWait(loop, () -> listener.restoreSnapshot(state));
      }
      directory.getCommitMarker().advanceTo(position);
      setLastAppliedTermIndex(position);
    }
    paused = false;
  }

  /** Returns whether a snapshot has been installed that is not yet restored. */
  boolean isRestoring() {
    return paused;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return directory.getSnapshots();
  }

  /** Runs under the server's lock, so the term cannot change before the append. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    long term = getDivision().getInfo().getCurrentTerm();
    FencedCommand command = (FencedCommand) transaction.getClientRequest().getMessage();
    if (command.term() != term) {
      throw new StateMachineException(
          "a command of term " + command.term() + " arrived in term " + term, false);
    }
    writeTimer.startWrite(getDivision().getRaftLog().getNextIndex());
    return transaction;
  }

  WriteTimer getWriteTimer() {
    return writeTimer;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    TermIndex position = TermIndex.valueOf(entry);
    stopSignal.submitStep(loop, () -> listener.applyCommand(entry));
    // Second, because a write can wait for the file system's journal.
    stopSignal.runStep(() -> directory.getCommitMarker().advanceTo(position));
    updateLastAppliedTermIndex(position);
    // The result goes from the loop to the caller, so Ratis's retry cache does not retain it.
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis calls this before each fsync of the log, and acknowledges entries only afterwards. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      directory.syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    configurationEntry = TermIndex.valueOf(term, index);
  }

  /** Follows {@link #notifyConfigurationChanged} for the first entry of this member's term. */
  @Override
  public void notifyLeaderReady() {
    TermIndex entry = configurationEntry;
    stopSignal.submitStep(loop, () -> listener.startLeading(getDivision(), entry));
  }

  private RaftServer.Division getDivision() throws IOException {
    return getServer().join().getDivision(getGroupId());
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingTransactions) {
    stopSignal.submitStep(loop, listener::checkLeadership);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    stopSignal.reportFailure(new IOException("the Raft log cannot be written: " + cause, cause));
  }
}
