package io.epochlog.jobs.jobfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of key order that an update of a job with 16 vnodes must pass. */
class JobUpdateParserTest {
  private static final int VNODE_COUNT = 16;

  private ConnectorRegistry connectors =
      new ConnectorRegistry(
          List.of(new PartitionedSourceFactory()),
          List.of(FakeConnectors.REGISTRY.getSinkFactory("table")));
  private int updatedInputCheckCount;

  @TempDir Path directory;

  /** The smallest of three ranges has five vnodes. */
  @Test
  void refusesMoreSplitsThanTheSmallestRangeCanRotate() throws IOException {
    StoredJob job = submitJob(3, 3, "upsert");
    updateJob(job, 15, "upsert");

    assertThatThrownBy(() -> updateJob(job, 16, "upsert"))
        .hasMessageContaining("at most 15 splits");
  }

  @Test
  void countsTheSplitsThatAWorkerHasDiscovered() throws IOException {
    StoredJob job = submitJob(8, 24, "upsert");

    assertThatThrownBy(() -> updateJob(job, 24, "upsert"))
        .hasMessageContaining("at most 16 splits");
  }

  @Test
  void comparesAddedInputAlsoIfASinkGainsARequirement() throws IOException {
    updateJob(submitJob(2, 2, "upsert"), 3, "append");

    assertThat(updatedInputCheckCount).isOne();
  }

  @Test
  void refusesAddedSplitsTogetherWithTheFirstCheckOfKeyOrder() throws IOException {
    StoredJob job = submitJob(2, 2, "append");
    updateJob(job, 2, "upsert");

    assertThatThrownBy(() -> updateJob(job, 3, "upsert"))
        .hasMessageContaining("change the sink first");
  }

  private StoredJob submitJob(int partitionCount, int discoveredCount, String mode)
      throws IOException {
    SubmitJobRequest request =
        new JobFileParser(connectors).parseJobFile(writeJob(partitionCount, mode));
    JobRecord.Builder job = JobRecord.newBuilder().setSpec(request.getJob());
    job.addTargetsBuilder().setSpec(request.getSinks(0).getSpec());
    for (int index = 0; index < discoveredCount; index++) {
      VnodeRange range =
          new VnodeRange(0, VNODE_COUNT).getPart(index % partitionCount, partitionCount);
      job.addSplitsBuilder()
          .setSplitId(Integer.toString(index))
          .setVnodes(VnodeRanges.toMessage(range));
    }
    return new StoredJob(job.build());
  }

  private void updateJob(StoredJob job, int partitionCount, String mode) throws IOException {
    var _ =
        JobUpdateParser.parseUpdate(
            connectors, YamlValue.readFile(writeJob(partitionCount, mode)), job);
  }

  private Path writeJob(int partitionCount, String mode) throws IOException {
    return Files.writeString(
        directory.resolve("job.yaml"),
        """
        name: cards
        parallelism: 1
        vnodes: %d
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: partitioned, partitions: %d, partitioned_by_key: true}
        sinks: [{name: cards, type: table, url: first, table: cards, mode: %s}]
        """
            .formatted(VNODE_COUNT, partitionCount, mode));
  }

  /** Resolves an increase of {@code partitions} as the Kafka source does. */
  private final class PartitionedSourceFactory implements SourceFactory {
    @Override
    public String getType() {
      return "partitioned";
    }

    @Override
    public SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested) {
      return requested.findChangedKeys(current.options()).isEmpty()
          ? new SourceUpdate(requested)
          : new SourceUpdate(
              requested,
              listSplitIds(requested),
              /* orderBarrier= */ false,
              /* dependsOnOffsets= */ true);
    }

    @Override
    public Source createSource(
        ConnectorOptions options,
        Schema schema,
        int vnodeCount,
        Set<InputRequirement> requirements) {
      return createSource(options, schema, vnodeCount);
    }

    @Override
    public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
      List<String> splitIds = listSplitIds(options);
      return new Source() {
        @Override
        public List<String> discoverSplits() {
          return splitIds;
        }

        @Override
        public void checkUpdatedInput(ConnectorOptions previous) {
          updatedInputCheckCount++;
        }

        @Override
        public SourceReader createReader(List<Split> splits) {
          throw new AssertionError("the parser must not read from a source");
        }
      };
    }

    private static List<String> listSplitIds(ConnectorOptions options) {
      return IntStream.range(0, (int) options.getLong("partitions", 1))
          .mapToObj(Integer::toString)
          .toList();
    }
  }
}
