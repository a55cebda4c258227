package io.epochlog.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A job that saves checkpoints while a command checks its saved rows. */
class RequirementCommitTest {
  private static final SinkSpec SINK =
      SinkSpec.newBuilder().addInputRequirements("EVERY_RECORD").build();

  private int savedOffset;
  private int gapOffset = Integer.MAX_VALUE;
  private int remainingCheckpointCount;
  private boolean isPaused;

  @Test
  void reportsAGapThatTheJobPassesDuringTheCheck() {
    remainingCheckpointCount = 2;
    gapOffset = 2;

    assertThat(addSink().getUnprovenRequirementsList()).containsExactly("EVERY_RECORD");
    assertThat(isPaused).isFalse();
  }

  @Test
  void pausesAJobThatSavesACheckpointDuringEachCheck() {
    remainingCheckpointCount = Integer.MAX_VALUE;

    assertThat(addSink().getUnprovenRequirementsList()).isEmpty();
    assertThat(isPaused).isTrue();
    assertThat(savedOffset).isEqualTo(RequirementCommit.MAX_CONFLICT_COUNT + 1);
  }

  @Test
  void sendsTheSourceOptionsOfTheCommittedOffsets() {
    remainingCheckpointCount = 2;

    assertThat(addSink().getSourceOptionsList())
        .containsExactly(ConnectorOption.newBuilder().setKey("offset").addValues("2").build());
  }

  private ChangeJobRequest.Builder addSink() {
    ConnectorRegistry connectors = new ConnectorRegistry(List.of(new GapSource()), List.of());
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    new RequirementCommit(connectors, this::readJob, () -> isPaused = true)
        .commitChange(readJob(), List.of(SINK), change, this::commitChange);
    return change;
  }

  private void commitChange(ChangeJobRequest.Builder change) {
    if (!change.getOffsetsDigest().isEmpty() && !change.getOffsetsDigest().equals(encodeOffset())) {
      throw new RpcException(ErrorCode.OFFSETS_CHANGED, "the offset is " + savedOffset);
    }
  }

  private StoredJob readJob() {
    JobRecord.Builder job = JobRecord.newBuilder().setOffsetsDigest(encodeOffset());
    job.getSpecBuilder().setVnodeCount(1).getSourceBuilder().getConnectorBuilder().setType("gap");
    job.getSpecBuilder().getSchemaBuilder().addColumnsBuilder().setName("id").setType("int64");
    job.addSplitsBuilder()
        .setVnodes(VnodeRanges.toMessage(new VnodeRange(0, 1)))
        .setOffset(encodeOffset());
    return new StoredJob(job.build());
  }

  private ByteString encodeOffset() {
    return ByteString.copyFromUtf8(Integer.toString(savedOffset));
  }

  /** Lacks a record before {@link #gapOffset}. Each check lasts one checkpoint interval. */
  private final class GapSource implements SourceFactory, Source {
    @Override
    public String getType() {
      return "gap";
    }

    @Override
    public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
      return this;
    }

    @Override
    public Set<InputRequirement> findUnprovenRequirements(
        Set<InputRequirement> gained, List<Split> splits) {
      if (!isPaused && remainingCheckpointCount-- > 0) {
        savedOffset++;
      }
      return Integer.parseInt(splits.getFirst().offset().toStringUtf8()) >= gapOffset
          ? gained
          : Set.of();
    }

    @Override
    public Map<String, List<String>> createRequirementOptions(
        Set<InputRequirement> previous, List<Split> splits) {
      return Map.of("offset", List.of(splits.getFirst().offset().toStringUtf8()));
    }

    @Override
    public List<String> discoverSplits() {
      throw new AssertionError("the check must use the job's splits");
    }

    @Override
    public SourceReader createReader(List<Split> splits) {
      throw new AssertionError("the check must not create a reader");
    }
  }
}
