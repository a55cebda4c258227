package io.epochlog.testing;

import io.epochlog.client.connector.SinkException.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The tests of {@link io.epochlog.client.connector.TargetChecks}. */
public interface TargetChecksContract extends SinkFixture {
  /** Changes the empty store so that a new sink's first claim would be rejected. */
  void makeTargetUnsuitable() throws Exception;

  @Test
  default void checksTheTargetWithoutFencingItsWriter() throws Exception {
    createFixtureSink().checkTarget(0);
    try (SinkDriver driver = claimVnodes(SINK_ID, 1)) {
      createFixtureSink().checkAccess(0);
      driver.addRow(0, 1, "a").commitRows();
    }
    assertIds(List.of(1L));
  }

  @Test
  default void rejectsTheTargetThatAClaimRejects() throws Exception {
    makeTargetUnsuitable();

    SinkContract.assertFailure(Kind.REJECTED, () -> createFixtureSink().checkTarget(0));
    SinkContract.assertFailure(Kind.REJECTED, () -> commitRow(1, 1));
  }
}
