package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.StagedCut;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class StagingGateTest {
  private final Configuration configuration = new Configuration();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointFailsWithTheStagingOfItsCut(boolean isChained) {
    configuration.setString("execution.checkpointing.interval", "100ms");
    configuration.setString("pipeline.operator-chaining.enabled", Boolean.toString(isChained));

    assertThatThrownBy(this::runJob)
        .hasStackTraceContaining(isChained ? "tolerable failure threshold" : "injected fault");
  }

  /**
   * Failed checkpoints are tolerated, so only the wait at the end of the input can fail the job.
   */
  @ParameterizedTest
  @CsvSource({"execution.checkpointing.interval, ABSENT", "execution.runtime-mode, BATCH"})
  void endOfInputWaitsForTheStagingUnlessAFinalCheckpointFollows(String key, String value) {
    configuration.setString("execution.checkpointing.interval", "1h");
    configuration.setString("execution.checkpointing.tolerable-failed-checkpoints", "1000");
    configuration.removeKey(key);
    if (!value.equals("ABSENT")) {
      configuration.setString(key, value);
    }

    assertThatThrownBy(this::runJob)
        .hasStackTraceContaining("StagingGate.finish")
        .hasStackTraceContaining("injected fault");
  }

  @Test
  void failedStagingOfTheLastCutFailsTheTaskAlthoughFailedCheckpointsAreTolerated() {
    configuration.setString("execution.checkpointing.interval", "100ms");
    configuration.setString("execution.checkpointing.tolerable-failed-checkpoints", "1000");

    assertThatThrownBy(this::runJob).hasStackTraceContaining("injected fault");
  }

  /** Without alignment the assembler could take the last cut before a checkpoint waits for it. */
  @Test
  void atLeastOnceModeIsRefusedBeforeAnyCut() {
    configuration.setString("execution.checkpointing.interval", "1h");
    configuration.setString("execution.checkpointing.tolerable-failed-checkpoints", "1000");
    configuration.setString("execution.checkpointing.mode", "AT_LEAST_ONCE");

    assertThatThrownBy(this::runJob)
        .hasStackTraceContaining("StagingGate.open")
        .hasStackTraceContaining("set it to EXACTLY_ONCE");
  }

  private void runJob() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
    DataStream<CommittableMessage<WriterCut>> cuts =
        environment
            .fromSequence(1, 1)
            .map(
                StagingGateTest::createFailedCut,
                CommittableMessageTypeInfo.of(() -> Serializers.WRITER_CUT));
    cuts.transform("gate", cuts.getType(), new StagingGate()).sinkTo(new DiscardingSink<>());
    environment.execute();
  }

  private static CommittableMessage<WriterCut> createFailedCut(long checkpointId) {
    return new CommittableWithLineage<>(
        new WriterCut(
            new StagedCut(StagedCutMessage.getDefaultInstance()),
            1,
            new byte[0],
            /* hasUnrecordedKeys= */ false,
            CompletableFuture.failedFuture(new IOException("injected fault"))),
        checkpointId,
        0);
  }
}
