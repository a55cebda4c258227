package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sink is restored to before an order barrier that its sink task has passed. */
class AcceptedGapTest extends SinkTaskFixture {
  private static final long BARRIER_EPOCH = 2;

  private TruncationPoints barrier;

  @BeforeEach
  void passOrderBarrier() {
    sink.canReadSequenceSum = true;
    log.commitEpochs(2, 2);
    barrier = log.getPoints(log.vnodes, BARRIER_EPOCH);
    startSinkTask();
    assertDeliveredWithin(10);
    server.minSequenceSum =
        barrier.getNextSequencesList().stream().mapToLong(Long::longValue).sum();
    runForSeconds(1);
  }

  @Test
  void commitsAnAcceptedGapAlthoughTheSinkIsBehindTheBarrier() {
    sink.refusing = true;
    log.commitEpochs(1, 2);
    runForSeconds(1);
    setSinkProgress(log.vnodes, 0, 0);
    sink.acceptsGap = true;
    sink.refusing = false;
    server.acceptedGapEnd = Optional.of(barrier);
    long rowCountBefore = sink.committedRowCount;

    assertDeliveredWithin(60);

    assertThat(sink.committedRowCount - rowCountBefore).isEqualTo(2L * getVnodeCount());
  }

  @Test
  void commitsNoRowWhileAnotherVnodeIsBehindTheBarrier() {
    server.minSequenceSum++;
    runForSeconds(1);
    long rowCountBefore = sink.committedRowCount;
    log.commitEpochs(1, 2);

    runForSeconds(30);

    assertThat(sink.committedRowCount).isEqualTo(rowCountBefore);
    server.minSequenceSum--;
    assertDeliveredWithin(60);
  }
}
