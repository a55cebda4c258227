package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.Statistic;
import io.epochlog.core.row.ShortestDecimals;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns whose value follows from other columns: those of {@link MergeFunction#ORDERED} and
 * {@link MergeFunction#DERIVED}. Arrays of values have the order of {@link RowLayout}.
 */
final class DependentFields {
  private final List<Aggregation.MergedColumn> columns;
  private final int[] valueIndexes;
  private final int[] orderedColumns;
  private final int[] derivedColumns;

  DependentFields(ValkeyOptions options) {
    columns = options.aggregation().map(Aggregation::columns).orElse(List.of());
    valueIndexes = options.listValueIndexes();
    orderedColumns = listColumns(MergeFunction.ORDERED);
    derivedColumns = listColumns(MergeFunction.DERIVED);
  }

  /** Takes each ordered value of {@code change} that wins. It precedes the merge of the orders. */
  void mergeOrderedValues(byte[] @Nullable [] stored, List<byte @Nullable []> change) {
    for (int column : orderedColumns) {
      int orderColumn = Ints.indexOf(valueIndexes, columns.get(valueIndexes[column]).orderIndex());
      // Null is below every array.
      if (Arrays.compareUnsigned(change.get(orderColumn), stored[orderColumn]) > 0) {
        stored[column] = change.get(column);
      }
    }
  }

  /**
   * Computes the statistics from the merged {@code values}, and returns the columns that have lost
   * their value.
   *
   * @throws NumberFormatException if a count or a sum is no number
   */
  int[] updateStatistics(byte[] @Nullable [] values) {
    int[] clearedColumns = {};
    for (int column : derivedColumns) {
      Statistic statistic = columns.get(valueIndexes[column]).statistic().orElseThrow();
      Number value =
          statistic.computeValue(
              index -> MessagePack.decodeString(values[Ints.indexOf(valueIndexes, index)]));
      if (value == null && values[column] != null) {
        clearedColumns = Ints.concat(clearedColumns, new int[] {column});
      }
      values[column] = value == null ? null : formatNumber(value).getBytes(US_ASCII);
    }
    return clearedColumns;
  }

  private static String formatNumber(Number value) {
    return value instanceof BigDecimal exact
        ? exact.stripTrailingZeros().toPlainString()
        : ValueText.formatFloat(value.doubleValue(), ShortestDecimals::convertDouble);
  }

  private int[] listColumns(MergeFunction function) {
    return IntStream.range(0, columns.isEmpty() ? 0 : valueIndexes.length)
        .filter(column -> columns.get(valueIndexes[column]).function() == function)
        .toArray();
  }
}
