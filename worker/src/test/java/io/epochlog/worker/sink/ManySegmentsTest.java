package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.IndexLocation;
import org.junit.jupiter.api.Test;

/** An epoch of an outside engine has one segment for each of its failed checkpoints. */
class ManySegmentsTest extends SinkTaskFixture {
  @Override
  int getVnodeCount() {
    return 1024;
  }

  @Test
  void readsTheIndexesOfOneEpochInPartsAndDeliversItsRowsInOrder() {
    options = createOptions(4 << 20, 1 << 30);
    log.absoluteSequences = false;
    log.paddingBytes = 1;
    log.blockBytes = 100_000;
    log.framesPerBlob = 4;
    for (int segment = 0; segment < 1200; segment++) {
      log.writeSegment(1);
    }
    log.commitEpochs(2, 1);
    long indexBytes =
        log.blobs.stream()
            .flatMap(blob -> blob.indexes.stream())
            .mapToLong(IndexLocation::getLength)
            .sum();
    assertThat(indexBytes).isGreaterThan(6 << 20);

    server.missingBlobIds.add(1L);
    startSinkTask(sink, log.getPoints(new VnodeRange(0, 16), 0));
    runForSeconds(5);
    assertThat(server.readBytes).as("indexes read beside the missing one").isLessThan(3 << 19);
    server.missingBlobIds.clear();
    runForSeconds(30);

    assertThat(sink.committedRowCount).isEqualTo(16 * 1202);
  }

  @Test
  void emptyEpochBeforeOneOfSeveralPartsCountsNoneOfItsRows() {
    options = createOptions(4 << 20, 1 << 30);
    log.absoluteSequences = false;
    log.paddingBytes = 1;
    log.blockBytes = 100_000;
    log.framesPerBlob = 200;
    log.commitEpochs(1, 1);
    log.commitEpochs(1, 0);
    for (int segment = 0; segment < 300; segment++) {
      log.writeSegment(1);
    }
    log.commitEpochs(1, 1);

    startSinkTask(sink, log.getPoints(new VnodeRange(0, 16), 0));
    runForSeconds(30);

    assertThat(sink.committedRowCount).isEqualTo(16 * 302);
    assertThat(server.truncation).isEqualTo(log.getPoints(new VnodeRange(0, 16), 3));
  }
}
