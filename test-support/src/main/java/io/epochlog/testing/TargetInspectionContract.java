package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The tests of {@link io.epochlog.client.connector.TargetInspection}. */
public interface TargetInspectionContract extends SinkFixture {
  @Test
  default void reportsAnEmptyTargetOnlyBeforeTheFirstRow() throws Exception {
    claimVnodes(SINK_ID, 1).close();
    assertThat(createFixtureSink().isTargetEmpty()).isTrue();

    commitRow(1, 1);

    assertThat(createFixtureSink().isTargetEmpty()).isFalse();
    assertThat(createFixtureSink().getTableName()).isPresent();
  }
}
