package io.epochlog.connector.generator;

import static io.epochlog.connector.generator.GeneratorFixtures.createSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratorReaderTest {
  private static final int VNODE_COUNT = 64;
  private static final long START_MILLIS = 1_800_000_000_000L;

  private long nowMillis = START_MILLIS;
  private final InstantSource clock = () -> Instant.ofEpochMilli(nowMillis);
  private final long[] receivedCounts = new long[VNODE_COUNT];

  private static SourceReader createReader(
      GeneratorSource source, Map<String, ByteString> offsets) {
    return source.createReader(
        source.discoverSplits().stream()
            .map(
                id -> {
                  int vnode = Integer.parseInt(id);
                  ByteString offset = offsets.getOrDefault(id, ByteString.EMPTY);
                  return new Split(id, new VnodeRange(vnode, vnode + 1), offset);
                })
            .toList());
  }

  /** Polls once, and checks the limit, the sequences and that no row is early. */
  private int pollRows(GeneratorSource source, SourceReader reader, int maxRowCount) {
    RowBatch rows = new RowBatch(source.getGenerator().getSchema());
    reader.pollRows(rows, maxRowCount, Long.MAX_VALUE);
    assertThat(rows.getRowCount()).isLessThanOrEqualTo(maxRowCount);
    for (int row = 0; row < rows.getRowCount(); row++) {
      int vnode = rows.getVnode(row);
      assertThat(rows.getSequence(row)).isEqualTo(receivedCounts[vnode]++);
      assertThat(source.getSchedule().getOfferTimeMicros(vnode, rows.getSequence(row)))
          .isLessThanOrEqualTo(nowMillis * 1000 + 1);
    }
    return rows.getRowCount();
  }

  private long pollUntilIdle(GeneratorSource source, SourceReader reader) {
    int rowCount;
    do {
      rowCount = pollRows(source, reader, 500);
    } while (rowCount > 0);
    return LongStream.of(receivedCounts).sum();
  }

  @ParameterizedTest
  @CsvSource({"0,10", "1,10", "63,1", "1000,1", "1000,7", "100003,4096"})
  void emitsExactlyRowCountAcrossRestarts(long rowCount, int maxRowCount) {
    GeneratorSource source =
        createSource(clock, VNODE_COUNT, "shape=tiny", "row_count=" + rowCount);

    SourceReader reader = createReader(source, Map.of());
    while (reader.getUnfinishedSplitCount() > 0) {
      assertThat(pollRows(source, reader, maxRowCount)).isPositive();
      reader = createReader(source, reader.getOffsets());
    }

    assertThat(pollUntilIdle(source, reader)).isEqualTo(rowCount);
    for (int vnode = 0; vnode < VNODE_COUNT; vnode++) {
      assertThat(source.getSchedule().getExpectedRowCount(vnode)).hasValue(receivedCounts[vnode]);
    }
  }

  @Test
  void catchesUpWithScheduleAfterDowntimeAndEndsWithDuration() {
    GeneratorSource source =
        createSource(clock, VNODE_COUNT, "rows_per_second=1000", "duration=10s");
    SourceReader reader = createReader(source, Map.of());
    assertThat(pollUntilIdle(source, reader)).isZero();
    nowMillis += 1000;
    assertThat(pollUntilIdle(source, reader)).isCloseTo(1000, within(20L));

    nowMillis += 5000;
    reader = createReader(source, reader.getOffsets());
    assertThat(pollUntilIdle(source, reader)).isCloseTo(6000, within(20L));
    for (int vnode = 0; vnode < VNODE_COUNT; vnode++) {
      assertThat(source.getSchedule().countDueRows(vnode, nowMillis))
          .isEqualTo(receivedCounts[vnode]);
      assertThat(source.getSchedule().getOfferTimeMicros(vnode, receivedCounts[vnode]))
          .isGreaterThan(nowMillis * 1000);
    }

    nowMillis += 4000;
    assertThat(pollUntilIdle(source, reader)).isEqualTo(10_000);
    assertThat(reader.getUnfinishedSplitCount()).isZero();
  }

  @Test
  void keepsSkewWithoutRateFromStartTimeUntilDuration() {
    GeneratorSource source =
        createSource(clock, VNODE_COUNT, "duration=1s", "start_time_ms=" + (START_MILLIS + 50));
    SourceReader reader = createReader(source, Map.of());
    assertThat(pollRows(source, reader, 1000)).isZero();

    nowMillis += 50;
    long rowCount = LongStream.range(0, 50).map(poll -> pollRows(source, reader, 1000)).sum();
    nowMillis += 1000;

    assertThat(pollUntilIdle(source, reader)).isEqualTo(rowCount).isGreaterThan(45_000);
    assertThat(reader.getUnfinishedSplitCount()).isZero();
    assertThat(source.getSchedule().getExpectedRowCount()).isEmpty();
    for (int vnode = 0; vnode < VNODE_COUNT; vnode++) {
      assertThat((double) receivedCounts[vnode] / (double) rowCount)
          .isCloseTo(source.getSchedule().getShare(vnode), within(0.001));
    }
  }

  @Test
  void emitsOneRowWhenItExceedsMaxBytes() {
    GeneratorSource source = createSource(clock, VNODE_COUNT, "shape=wide", "row_bytes=16MiB");
    RowBatch rows = new RowBatch(source.getGenerator().getSchema());

    createReader(source, Map.of()).pollRows(rows, 1000, 1024);

    assertThat(rows.getValueBytes()).isEqualTo(16 << 20);
  }

  @ParameterizedTest
  @CsvSource({
    "shape=wide,row_bytes=17MiB,row_bytes: expected 20 to 16777216",
    "shape=tiny,row_bytes=100,requires shape incompressible or wide",
    "seed=1,rows_per_second=0,rows_per_second: expected 1 to",
    "seed=1,shape=tyny,tiny"
  })
  void rejectsInvalidOptions(String first, String second, String expectedMessage) {
    assertThatThrownBy(() -> createSource(clock, VNODE_COUNT, first, second))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(expectedMessage);
  }
}
