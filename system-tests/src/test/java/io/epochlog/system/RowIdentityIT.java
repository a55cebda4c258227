package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.admin.ReclamationCheck;
import io.epochlog.client.admin.RowInspector;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A printed row has the job, the epoch and the position that its command says. */
class RowIdentityIT {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @Test
  void readsNoRowsOfALaterJobWithTheSameName() throws Exception {
    writeEpochs("number", 11, 22);
    JobStatus dropped = cluster.getAdmin().getDetailedJobStatus(JOB_NAME);
    cluster.runCommand("job", "drop", JOB_NAME, "--discard-undelivered");
    writeEpochs("number", 33);

    try (AdminClient inspector =
        AdminClient.create(ClusterConfig.readFile(getConfigFile("inspector.yaml")))) {
      assertThatThrownBy(
              () -> new RowInspector(inspector, dropped, VNODES).visitRows(1, 2, (_, _) -> true))
          .hasMessageContaining("another job has its name");
      assertThatThrownBy(
              () ->
                  new ReclamationCheck(inspector, dropped, VNODES)
                      .findLastIncompleteEpoch(_ -> 1, 2))
          .hasMessageContaining("another job has its name");
    }
  }

  @Test
  void keepsPositionFieldsApartFromColumnsOfTheirNames() throws Exception {
    writeEpochs("_operation", 7);

    for (String command : List.of("log rows events", "consume events reader --no-commit")) {
      TestCluster.CommandResult refused = cluster.tryCommand(command.split(" "));
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.output()).isEmpty();
      assertThat(refused.errors()).contains("column _operation", "--position-prefix=log_");
      assertThat(cluster.runCommand((command + " --position-prefix=log_").split(" ")))
          .startsWith("{\"log_epoch\":1,\"log_vnode\":0,")
          .endsWith("\"log_operation\":\"insert\",\"_operation\":7}\n");
    }
  }

  @Test
  void refusesABlockOfAnotherEpoch() throws Exception {
    writeEpochs("number", 11, 22);
    cluster.getCluster().killNodes();
    for (LocalNode node : cluster.getCluster().getNodes(Role.BLOB)) {
      try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
        for (Path file : files.filter(path -> path.toString().endsWith(".blob")).toList()) {
          copyFirstBlockOverSecond(file);
        }
      }
    }
    cluster.getCluster().startNodes();

    TestCluster.CommandResult result = cluster.tryCommand("log", "rows", JOB_NAME);

    assertThat(result.output()).hasLineCount(1).contains("11");
    assertThat(result.errors()).contains("invalid block: its tag is").doesNotContain("Exception");
    assertThat(result.exitCode()).isOne();
  }

  /** Also stores the block's checksum in its index. A blob that was allocated ahead is empty. */
  private static void copyFirstBlockOverSecond(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < bytes.limit() && bytes.get(offset) != 0; ) {
      FrameHeader header = Frames.readHeader(bytes, offset);
      if (header.type() != FrameType.PADDING) {
        offsets.add(offset);
      }
      offset += header.getFrameBytes();
    }
    if (offsets.isEmpty()) {
      return;
    }
    FrameHeader block = Frames.readHeader(bytes, offsets.get(0));
    assertThat(Frames.readHeader(bytes, offsets.get(2)).payloadBytes())
        .isEqualTo(block.payloadBytes());
    bytes.put(offsets.get(2), bytes, offsets.get(0), block.getFrameBytes());
    SegmentIndex index =
        SegmentIndex.parseFrom(Frames.readPayload(bytes, offsets.get(3), FrameType.SEGMENT_INDEX))
            .toBuilder()
            .setBlockChecksums(0, block.checksum())
            .build();
    bytes.put(
        offsets.get(3),
        Frames.createFrame(FrameType.SEGMENT_INDEX, ByteBuffer.wrap(index.toByteArray())).array());
    Files.write(file, bytes.array());
  }

  /** Submits a job with one column, and saves each value in an epoch of its own. */
  private void writeEpochs(String columnName, long... values) throws Exception {
    cluster.submitJob(
        """
        name: events
        parallelism: 1
        vnodes: 1
        backlog_cap: 64MiB
        schema: {columns: [{name: %s, type: int64}]}
        source: {type: external}
        sinks: [{name: reader, type: consumer}]
        """
            .formatted(columnName));
    try (LogClient log = LogClient.connect(getConfigFile("writer.yaml"), JOB_NAME, "store")) {
      Checkpoint checkpoint = log.getInitialCheckpoint();
      log.restoreCheckpoint(checkpoint);
      try (LogWriter writer = log.openWriter()) {
        for (long value : values) {
          writer.writeRow(Operation.INSERT, row -> row.setLong(0, value));
          checkpoint = log.createCheckpoint(checkpoint, List.of(writer.stageCut()));
          log.commitCheckpoint(checkpoint);
        }
      }
    }
  }

  private Path getConfigFile(String fileName) {
    return cluster.getCluster().getClientConfigFile().resolveSibling(fileName);
  }
}
