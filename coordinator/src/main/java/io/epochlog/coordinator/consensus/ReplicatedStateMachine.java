package io.epochlog.coordinator.consensus;

import io.epochlog.rpc.proto.NodeCounts;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** The consumer of a {@link ReplicatedLog}. Every method is called on the coordinator's loop. */
public interface ReplicatedStateMachine {
  /** Applies a committed command deterministically and returns its result. */
  byte[] applyCommand(byte[] command);

  /** Captures the current state quickly. The result may be written on any thread. */
  Snapshot captureSnapshot();

  /** Replaces the state with one that a {@link Snapshot} wrote and whose checksum is verified. */
  void restoreSnapshot(InputStream input) throws IOException;

  /** This node leads, and has applied every command of earlier leaders. */
  void startLeading();

  /** Completes once a change of leader would delay no checkpoint, or after about a second. */
  default CompletableFuture<Void> prepareHandover() {
    return CompletableFuture.completedFuture(null);
  }

  /** This node no longer leads. Called between any two calls of {@link #startLeading}. */
  void stopLeading();

  /** An immutable copy of the state. */
  @FunctionalInterface
  interface Snapshot {
    /** Writes the state to {@code output}, without closing it. */
    void writeTo(OutputStream output) throws IOException;
  }

  /** Returns the numbers of registered workers and blob nodes. Any thread may call it. */
  default NodeCounts getRegisteredNodeCounts() {
    return NodeCounts.getDefaultInstance();
  }
}
