package io.epochlog.coordinator.blobs;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.DeleteBlobs;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Deletes the blobs that no sink needs, with one command in flight. */
final class BlobReclaimer {
  private static final int MAX_DELETIONS_PER_COMMAND = 1_000;

  /** The check of a log reads each of its vnodes. */
  private static final int MAX_LOGS_PER_STEP = 64;

  private final Term term;
  private final BlobTable blobs;
  private final BlobNodeRegistry nodes;
  private final CommandQueue commands;
  private final Queue<LogState> uncheckedLogs = new ArrayDeque<>();
  private boolean deletionInFlight;

  BlobReclaimer(Term term, BlobNodeRegistry nodes, CommandQueue commands) {
    this.term = term;
    this.nodes = nodes;
    this.commands = commands;
    blobs = term.getState().getBlobs();
  }

  /** Returns the bytes of {@code log} that the next command deletes. */
  long getPendingBytes(LogState log) {
    return blobs.findReclaimableBlobs(log, MAX_DELETIONS_PER_COMMAND).stream()
        .mapToLong(blobId -> requireNonNull(blobs.findBlob(blobId)).getCommittedLength())
        .sum();
  }

  void reclaimBlobs() {
    if (deletionInFlight) {
      return;
    }
    List<Long> blobIds = new ArrayList<>();
    if (uncheckedLogs.isEmpty()) {
      uncheckedLogs.addAll(term.getState().getLogs());
    }
    for (int count = Math.min(MAX_LOGS_PER_STEP, uncheckedLogs.size()); count > 0; count--) {
      LogState log = uncheckedLogs.remove();
      blobIds.addAll(blobs.findReclaimableBlobs(log, MAX_DELETIONS_PER_COMMAND - blobIds.size()));
    }
    if (!blobIds.isEmpty()) {
      deletionInFlight = true;
      commands
          .deferCommand(
              Command.newBuilder().setDeleteBlobs(DeleteBlobs.newBuilder().addAllBlobIds(blobIds)))
          .whenComplete(
              (_, _) -> {
                deletionInFlight = false;
                nodes.classifyReplicas(blobIds);
              });
    }
  }
}
