package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.RunTargets;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.SyncRunsResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Passes the runs of each vnode from a sink task to its successor. It is not replicated: sink tasks
 * publish their runs again and again, and a leader accepts them only with checkpoints that its own
 * log has. So no run outlives a restore of the cluster from a backup.
 */
public final class RunCatalog {
  /** That of a run's lease on its blob nodes. */
  private static final Duration ENTRY_TIMEOUT = Duration.ofMinutes(10);

  /** A section takes about 800 bytes of heap. */
  private static final int MAX_SECTION_COUNT = 100_000;

  private record Key(String sinkId, int vnode) {}

  private record Entry(ByteString digest, List<RunSection> sections, long activeNanos) {}

  private final Term term;
  private final RunTargets targets;

  /** The oldest is first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  private int sectionCount;

  /** Creates the empty catalog of a term. */
  public RunCatalog(Term term, BlobNodeRegistry blobNodes) {
    this.term = term;
    targets = new RunTargets(blobNodes, term.getRandom());
  }

  /** Stores or returns the runs of a running sink task's vnodes, and refuses any other caller. */
  public SyncRunsResponse syncRuns(
      SyncRunsRequest request, ReaderController readers, LogLocator locator) {
    VnodeRange vnodes = readers.getSinkTaskRange(request.getSinkTask());
    require(
        request.getObservedCheckpointsList().stream().noneMatch(locator::lacksCheckpoint),
        ErrorCode.FENCED,
        "the log lacks a checkpoint that the sink task has seen");
    while (!entries.isEmpty()
        && term.hasElapsed(entries.firstEntry().getValue().activeNanos(), ENTRY_TIMEOUT)) {
      removeEntry(entries.firstEntry().getKey());
    }
    SyncRunsResponse.Builder response =
        SyncRunsResponse.newBuilder().addAllTargets(targets.drawReplicas());
    ListMultimap<Integer, RunSection> published =
        Multimaps.index(request.getSectionsList(), RunSection::getVnode);
    for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
      Key key = new Key(request.getSinkTask().getSinkId(), vnode);
      Entry entry = entries.get(key);
      if (request.getPublishes()) {
        putEntry(key, new Entry(request.getDigest(), published.get(vnode), term.getActiveNanos()));
      } else if (entry != null && entry.digest().equals(request.getDigest())) {
        response.addAllSections(entry.sections());
      }
    }
    locator.findHeadCheckpoint().ifPresent(response::setHeadCheckpoint);
    return response.build();
  }

  private void putEntry(Key key, Entry entry) {
    removeEntry(key);
    int count = entry.sections().size();
    if (count > 0 && sectionCount + count <= MAX_SECTION_COUNT) {
      entries.put(key, entry);
      sectionCount += count;
    }
  }

  private void removeEntry(Key key) {
    Entry removed = entries.remove(key);
    sectionCount -= removed == null ? 0 : removed.sections().size();
  }
}
