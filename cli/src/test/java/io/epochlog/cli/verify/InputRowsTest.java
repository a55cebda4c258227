package io.epochlog.cli.verify;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 40, 400, PartitionTokens.MAX_PARTITION_COUNT})
  void generatesKeysThatKafkaAssignsToTheirPartition(int partitionCount) {
    InputRows input = createInput(partitionCount);

    for (int partition : new int[] {0, partitionCount / 2, partitionCount - 1}) {
      assertThat(listTokens(input, partition))
          .map(
              token ->
                  BuiltInPartitioner.partitionForKey(
                      token.toString().getBytes(US_ASCII), partitionCount))
          .containsOnly(partition);
    }
  }

  @Test
  void aggregatesUnderAdjustedTokens() {
    InputRows input = createInput(40);
    Map<UUID, Long> eventCounts = new HashMap<>();

    CardFeatures.aggregateRows(
        input,
        7,
        0,
        5000,
        0,
        CardFeatures::addLater,
        (token, features) -> eventCounts.put(token, features.eventCount()));

    assertThat(eventCounts)
        .hasSizeLessThan(5000)
        .isEqualTo(
            listTokens(input, 7).stream()
                .collect(Collectors.groupingBy(token -> token, Collectors.counting())));
  }

  @Test
  void sumsVnodesOfEachPartition() {
    assertThat(createInput(2).sumBySplit(new long[] {1, 2, 4, 8, 16})).containsExactly(3, 28);
  }

  private static InputRows createInput(int partitionCount) {
    return new InputRows(
        GeneratorJob.createSource(Map.of(), partitionCount).getGenerator(), partitionCount);
  }

  private static List<UUID> listTokens(InputRows input, int partition) {
    List<UUID> tokens = new ArrayList<>();
    input.generateBatches(
        partition,
        5000,
        rows ->
            IntStream.range(0, rows.getRowCount())
                .forEach(row -> tokens.add(InputRows.getToken(rows, row))));
    return tokens;
  }
}
