package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormerSinkTest {
  @ParameterizedTest
  @EnumSource(ReplacementKind.class)
  void passesPredecessorToTheSignaturesOfThePreviousRelease(ReplacementKind kind) throws Exception {
    List<FormerSink> fenced = new ArrayList<>();
    SinkLifecycle sink =
        new SinkLifecycle() {
          @Override
          public void fenceReaders(FormerSink ended, int shardIndex) {
            fenced.add(ended);
          }
        };
    PredecessorSink ended =
        new PredecessorSink(
            new SinkId(UUID.randomUUID()), ConnectorOptions.create("sum", Path.of("/")), kind);
    sink.fenceReaders(ended, 0);

    assertThat(fenced)
        .extracting(former -> former.succession().name())
        .containsExactly(kind.name());
    assertThat(
            new SinkClaim(
                    ended.sinkId(), new Generation(1), 0, new VnodeRange(0, 1), List.of(ended))
                .formerSinks())
        .isEqualTo(fenced);
  }
}
