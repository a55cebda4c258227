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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class StagingGateTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointFailsWithTheStagingOfItsCut(boolean isChained) {
    Configuration configuration = new Configuration();
    configuration.setString("execution.checkpointing.interval", "100ms");
    configuration.setString("pipeline.operator-chaining.enabled", Boolean.toString(isChained));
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

    assertThatThrownBy(environment::execute)
        .hasStackTraceContaining(isChained ? "tolerable failure threshold" : "injected fault");
  }

  private static CommittableMessage<WriterCut> createFailedCut(long checkpointId) {
    return new CommittableWithLineage<>(
        new WriterCut(
            new StagedCut(StagedCutMessage.getDefaultInstance()),
            1,
            CompletableFuture.failedFuture(new IOException("injected fault"))),
        checkpointId,
        0);
  }
}
