package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.SinkId;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The tests of {@link io.epochlog.client.connector.SinkLifecycle}. */
public interface SinkLifecycleContract extends SinkFixture {
  /** Returns the options of {@link #createFixtureSink}. */
  ConnectorOptions getFixtureOptions();

  @Test
  default void refusesTheCommitsOfARemovedSink() throws Exception {
    assertThat(createFixtureSink().canFenceReaders()).isTrue();
    try (SinkDriver driver = claimVnodes(SINK_ID, 1)) {
      driver.addRow(0, 1, "a").commitRows();

      createFixtureSink()
          .fenceReaders(
              new PredecessorSink(SINK_ID, getFixtureOptions(), ReplacementKind.REMOVED), 0);

      assertThatThrownBy(() -> driver.addRow(0, 2, "b").commitRows())
          .isInstanceOf(SinkException.class);
    }
    assertIds(List.of(1L));
  }

  @Test
  default void continuesFromTheProgressOfAReplacedSink() throws Exception {
    assumeTrue(createFixtureSink().canInheritProgress(), "the sink inherits no progress");
    commitRow(5, 1);
    PredecessorSink replaced =
        new PredecessorSink(SINK_ID, getFixtureOptions(), ReplacementKind.INHERITED);

    try (SinkDriver successor = claimVnodes(new SinkId(UUID.randomUUID()), 1, replaced)) {
      assertThat(successor.getCommittedRowCount()).isEqualTo(1);
      successor.addRow(0, 2, "b").commitRows();
    }
    assertIds(List.of(1L, 2L));
  }
}
