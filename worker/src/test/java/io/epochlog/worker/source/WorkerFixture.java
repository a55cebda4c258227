package io.epochlog.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.row.RowBatch;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.fake.write.MemoryBlobNodes;
import io.epochlog.fake.write.ScriptedCoordinator;
import io.epochlog.fake.write.WriterAssignments;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.OffsetList;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.worker.Worker;
import io.epochlog.worker.WorkerOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A worker with a scripted source and scripted peers. */
final class WorkerFixture {
  final FakeCluster cluster = new FakeCluster(1);
  final MemoryBlobNodes blobNodes = new MemoryBlobNodes(cluster, 4);
  final ScriptedCoordinator coordinator = new ScriptedCoordinator(cluster, blobNodes);
  final ScriptedSource source = new ScriptedSource();
  final FakeNode node = cluster.createNode("worker-0");
  final Worker worker;
  private final Map<Integer, Long> savedRowCounts = new TreeMap<>();
  private final Map<String, ByteString> savedOffsets = new TreeMap<>();
  private long nextEpoch = 1;

  WorkerFixture(int processorCount) {
    this(processorCount, 1 << 30);
  }

  WorkerFixture(int processorCount, long pollMemoryBytes) {
    BufferOptions buffers =
        new BufferOptions(1024, 1, 1 << 20, pollMemoryBytes, 4096, 4096, 100_000);
    node.setProcessorCount(processorCount);
    worker =
        Worker.start(
            node,
            new NodeConfig(
                new NodeId("worker-0"),
                "rack-1",
                "worker-0",
                "worker-0",
                Path.of("data"),
                null,
                coordinator.getClusterConfig()),
            new ConnectorRegistry(List.of(source), List.of()),
            new WorkerOptions(
                SourceOptions.DEFAULT, buffers, UploadOptions.DEFAULT, ReaderOptions.DEFAULT));
  }

  void runForMillis(long millis) {
    cluster.runFor(Duration.ofMillis(millis));
  }

  /** Returns an assignment that starts at the last checkpoint. */
  WriterAssignment.Builder createAssignment(long generation, int actorCount) {
    WriterAssignment.Builder assignment =
        WriterAssignments.createAssignment(generation, nextEpoch, actorCount);
    savedRowCounts.forEach(assignment::setNextSequences);
    for (SplitState.Builder split : assignment.getSplitsBuilderList()) {
      split.setOffset(savedOffsets.getOrDefault(split.getSplitId(), ByteString.EMPTY));
    }
    return assignment;
  }

  void startGeneration(long generation, int actorCount) {
    coordinator.assignWriters(createAssignment(generation, actorCount).build());
    runForMillis(10);
  }

  long getSavedRowCount(int vnode) {
    return savedRowCounts.getOrDefault(vnode, 0L);
  }

  long getSavedRowCount() {
    return savedRowCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Completes a checkpoint, and checks that rows continue and that offsets follow them exactly. */
  ReportPhaseRequest completeCheckpoint() {
    return completeCheckpoint(Duration.ofMillis(50));
  }

  ReportPhaseRequest completeCheckpoint(Duration timeout) {
    ReportPhaseRequest report = coordinator.completeCheckpoint(nextEpoch++, timeout);
    VnodeCounts counts = report.getSegment().getCounts();
    for (int index = 0; index < counts.getVnodesCount(); index++) {
      assertThat(counts.getFirstSequences(index))
          .isEqualTo(savedRowCounts.getOrDefault(counts.getVnodes(index), 0L));
    }
    RowBatch rows = blobNodes.readRows(report.getSegment(), WriterAssignments.SCHEMA);
    for (int row = 0; row < rows.getRowCount(); row++) {
      long rowCount = savedRowCounts.merge(rows.getVnode(row), 1L, Long::sum);
      assertThat(rows.getColumn(0).getLong(row)).isEqualTo(rowCount - 1);
    }
    OffsetList offsets = report.getSegment().getOffsets();
    int position = 0;
    for (int index = 0; index < offsets.getSplitIndexesCount(); index++) {
      ByteString offset =
          offsets.getData().substring(position, position + offsets.getLengths(index));
      position += offset.size();
      assertThat(savedOffsets.put("split-" + offsets.getSplitIndexes(index), offset))
          .isNotEqualTo(offset);
    }
    Map<String, ByteString> expectedOffsets = new TreeMap<>();
    savedRowCounts.forEach(
        (vnode, count) ->
            expectedOffsets.put("split-" + vnode, ScriptedSource.formatOffset(count)));
    assertThat(savedOffsets).isEqualTo(expectedOffsets);
    assertThat(worker.getFailure()).isNotDone();
    return report;
  }
}
