package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Generation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The tests of {@link io.epochlog.client.connector.FailoverDetection}. */
public interface FailoverContract extends SinkFixture {
  /**
   * Starts a replica that gets no later commit. Closing the result stops the primary and promotes
   * the replica, which {@link #createFixtureSink} reaches from then on.
   */
  AutoCloseable startLaggingReplica() throws Exception;

  @Test
  default void reportsLostCommitsOnAHigherTimelineAndAcceptsThemAgain() throws Exception {
    commitRow(1, 1);
    AutoCloseable failover = startLaggingReplica();
    StoreIdentity primary = commitRow(1, 2);
    failover.close();

    try (SinkDriver driver =
        new SinkDriver(
            createFixtureSink(),
            SinkContract.SCHEMA,
            new SinkClaim(SINK_ID, new Generation(2), 0, VNODES))) {
      driver.getConnection().setRecordedStore(primary);
      driver.claimVnodes();
      StoreIdentity replica = driver.getConnection().identifyStore();
      assertThat(replica.systemId()).isNotEmpty().isEqualTo(primary.systemId());
      assertThat(replica.timeline()).isGreaterThan(primary.timeline());
      assertThat(replica.tableId()).isEqualTo(primary.tableId());
      assertThat(replica.progressId()).isEqualTo(primary.progressId());
      assertThat(driver.getCommittedRowCount()).isEqualTo(1);
      assertIds(List.of(1L));
      driver.addRow(0, 2, "a").commitRows();
    }
    assertIds(List.of(1L, 2L));
  }

  @Test
  default void keepsTheStoreIdentityWithoutAFailover() throws Exception {
    assertThat(commitRow(1, 1)).isNotEqualTo(StoreIdentity.UNKNOWN).isEqualTo(commitRow(2, 2));
  }

  @Test
  default void readsItsProgressAgainOnTheOpenConnection() throws Exception {
    try (SinkDriver driver = claimVnodes(SINK_ID, 1)) {
      driver.addRow(1, 1, "a").commitRows();

      assertThat(driver.getConnection().readClaimedProgress())
          .extracting(VnodeProgress::nextSequence)
          .containsExactly(0L, 1L);
    }
  }
}
