package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.core.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The columns outside the key. The first are the fields of a key's hash. The others are the
 * internal counts, which the hash {@code countsKey} holds as one text for each key.
 *
 * @param sums those that can be null and can be retracted
 * @param tag stands for the sink in the {@link KeyList}
 */
record RowLayout(
    List<String> fieldNames,
    List<byte[]> fields,
    List<ValueMerger> mergers,
    List<CountedSum> sums,
    DependentFields dependentFields,
    boolean isGrouped,
    String countsKey,
    String tag) {
  /** The columns of a sum and of its {@link Aggregation.SumCounts}. */
  record CountedSum(int column, int valueCountColumn, int rowCountColumn) {}

  static RowLayout create(ValkeyOptions options, SinkClaim claim, String countsKey) {
    List<String> fieldNames = new ArrayList<>();
    List<ValueMerger> mergers = new ArrayList<>();
    List<CountedSum> sums = new ArrayList<>();
    int[] valueIndexes = options.listValueIndexes();
    for (int index : valueIndexes) {
      Column column = options.schema().getColumn(index);
      if (!options.isInternal(index)) {
        fieldNames.add(column.name());
      }
      Aggregation.MergedColumn merged =
          options
              .aggregation()
              .map(aggregation -> aggregation.columns().get(index))
              .orElse(new Aggregation.MergedColumn(MergeFunction.LAST));
      merged
          .sumCounts()
          .ifPresent(
              counts ->
                  sums.add(
                      new CountedSum(
                          mergers.size(),
                          Ints.indexOf(valueIndexes, counts.valueCountIndex()),
                          Ints.indexOf(valueIndexes, counts.rowCountIndex()))));
      mergers.add(
          merged.function() == MergeFunction.APPEND
              ? new BucketMerger(options.expiryRule().flatMap(ExpiryRule::windows).orElseThrow())
              : ValueMerger.create(merged.function(), column.type()));
    }
    return new RowLayout(
        fieldNames,
        Script.encodeStrings(fieldNames),
        mergers,
        sums,
        new DependentFields(options),
        options.aggregation().isPresent(),
        countsKey,
        KeyList.formatTag(claim.sinkId().toString()));
  }

  int getColumnCount() {
    return mergers.size();
  }

  boolean hasCounts() {
    return mergers.size() > fields.size();
  }

  /** Returns the first of the sink's fields that has a value, or {@link ListEntry#NO_FIELD}. */
  String findField(Group group) {
    for (int column = 0; column < fields.size(); column++) {
      if (group.values[column] != null) {
        return fieldNames.get(column);
      }
    }
    return ListEntry.NO_FIELD;
  }

  boolean hasField(Group group) {
    return !findField(group).equals(ListEntry.NO_FIELD);
  }

  /** Splits a value of a hash of internal counts, which is null for a key without counts. */
  static List<byte[]> splitCounts(@Nullable Object text) {
    return text instanceof byte[] bytes
        ? Script.encodeStrings(
            Splitter.on(' ').omitEmptyStrings().splitToList(new String(bytes, UTF_8)))
        : List.of();
  }

  byte[] joinCounts(Group group) {
    StringJoiner text = new StringJoiner(" ");
    for (int column = fields.size(); column < mergers.size(); column++) {
      text.add(Objects.requireNonNullElse(MessagePack.decodeString(group.values[column]), "0"));
    }
    return text.toString().getBytes(UTF_8);
  }
}
