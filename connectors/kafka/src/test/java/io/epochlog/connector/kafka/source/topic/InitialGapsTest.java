package io.epochlog.connector.kafka.source.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.kafka.source.SourceSetup;
import io.epochlog.connector.kafka.source.topic.InitialGaps.GapRange;
import io.epochlog.testing.ExpectedFailure;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A partition that lacks every odd offset below 10,000, in a job that ends at offset 5,001. */
class InitialGapsTest {
  private static final long JOB_END_OFFSET = 5001;

  private final TopicBaseline baseline = createBaseline();

  @Test
  void mergedRangesCoverEachInitialGap() {
    assertThat(baseline.gapRanges().size()).isLessThanOrEqualTo(2048);
    for (long offset = 1; offset < JOB_END_OFFSET; offset += 2) {
      assertThat(coversGap(offset, offset + 1, offset / 2, JOB_END_OFFSET)).isTrue();
    }
  }

  @Test
  void newGapInAMergedRangeIsDetectedBeforeTheJobEnds() {
    assertThat(coversGap(4999, 5000, 4999 / 2 + 1, JOB_END_OFFSET)).isFalse();
    assertThat(coversGap(1, 4, 0, 100)).as("an end within the range").isFalse();
  }

  @Test
  void newGapInAMergedRangeIsDetectedAtItsOwnOffset() {
    ExpectedFailure.assertFailsWith(
        "passes offset 2",
        () -> assertThat(coversGap(1, 4, 0, JOB_END_OFFSET)).as("passes offset 2").isFalse());
  }

  private boolean coversGap(long offset, long gapEnd, long missingCount, long jobEndOffset) {
    return baseline.coversGap(
        0, new PartitionPosition(offset, 0, missingCount, null, 0), gapEnd, jobEndOffset);
  }

  private static TopicBaseline createBaseline() {
    InitialGaps gaps = new InitialGaps(0, 1, 0, JOB_END_OFFSET);
    for (long offset = 0; offset <= 10_000; offset += 2) {
      gaps.addOffset(offset, offset / 2);
    }
    return TopicBaseline.parse(
        new SourceSetup(Path.of("."), "kafka.invalid:9092", "events")
            .setOption(
                "baseline.gap_ranges",
                gaps.getRanges().stream().map(GapRange::formatRange).toArray(String[]::new))
            .getOptions());
  }
}
