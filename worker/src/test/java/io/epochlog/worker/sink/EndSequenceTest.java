package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A sink task that replays former options stops each vnode at the sequence of its verdict. */
class EndSequenceTest extends SinkTaskFixture {
  @Test
  void commitsAndTruncatesEachVnodeOnlyUpToItsEnd() {
    log.commitEpochs(4, 2);
    server.endSequences = List.of(0L, 2L, 8L, 4L, 4L, 6L, 2L, 8L);

    startSinkTask();
    runForSeconds(10);

    assertThat(sink.committedRowCount).isEqualTo(34);
    assertThat(server.truncation.getNextSequencesList()).isEqualTo(server.endSequences);
    assertThat(server.truncation.getEpochsList()).containsExactly(0L, 1L, 4L, 2L, 2L, 3L, 1L, 4L);
  }
}
