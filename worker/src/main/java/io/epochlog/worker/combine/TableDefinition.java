package io.epochlog.worker.combine;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What all {@link ChangeTable}s of one sink have in common. Immutable. */
public final class TableDefinition {
  final Schema schema;
  final int[] keyIndexes;

  /** For each key column, whether a word that flags a null precedes its long vectors. */
  final boolean[] hasNullWord;

  /** The words of a key's fixed-width columns. */
  final int fixedWordCount;

  final boolean hasVariableWidthKey;
  final boolean hasVariableWidthColumn;

  /** An {@link Aggregation} or a {@link CombiningRule.Upsert}. */
  private final CombiningRule rule;

  /** Defines the tables for rows of {@code schema}. */
  public TableDefinition(Schema schema, CombiningRule rule) {
    this.schema = schema;
    this.rule =
        rule instanceof CombiningRule.Increment increment
            ? Aggregation.createIncrement(schema, increment.summedIndexes()::contains)
            : rule;
    keyIndexes = schema.getKeyIndexes();
    hasNullWord = new boolean[keyIndexes.length];
    int wordCount = 0;
    for (int position = 0; position < keyIndexes.length; position++) {
      ColumnType type = schema.getColumn(keyIndexes[position]).type();
      hasNullWord[position] =
          !type.isVariableWidth()
              && rule instanceof Aggregation aggregation
              && aggregation.getFunction(keyIndexes[position]) == MergeFunction.NULLABLE_KEY;
      wordCount += type.getLongVectorCount() + (hasNullWord[position] ? 1 : 0);
    }
    fixedWordCount = wordCount;
    hasVariableWidthColumn =
        schema.columns().stream().anyMatch(column -> column.type().isVariableWidth());
    hasVariableWidthKey =
        Arrays.stream(keyIndexes)
            .anyMatch(index -> schema.getColumn(index).type().isVariableWidth());
  }

  /** See {@link Aggregation#spansVnodes}. */
  public boolean spansVnodes() {
    return rule instanceof Aggregation aggregation && aggregation.spansVnodes();
  }

  public Schema getSchema() {
    return schema;
  }

  boolean isUpsert() {
    return rule instanceof CombiningRule.Upsert;
  }

  EntryLayout createLayout(EntryPositions positions) {
    return rule instanceof CombiningRule.Upsert upsert
        ? new UpsertLayout(positions, upsert.versionIndex())
        : new EntryLayout.OnePerKey(positions);
  }

  /** Returns null for a key column. */
  @Nullable CombinedColumn createColumn(int columnIndex) {
    ColumnType type = schema.getColumn(columnIndex).type();
    if (!(rule instanceof Aggregation aggregation)) {
      return Ints.contains(keyIndexes, columnIndex)
          ? null
          : new ValueColumn(type, ValueColumn.Choice.LAST_ROW);
    }
    return switch (aggregation.getFunction(columnIndex)) {
      case KEY, NULLABLE_KEY -> null;
      case COUNT, SUM -> new SumColumn(type);
      case MIN -> new ValueColumn(type, ValueColumn.Choice.LEAST);
      case MAX -> new ValueColumn(type, ValueColumn.Choice.GREATEST);
      case APPEND -> throw new IllegalArgumentException("no query has the function APPEND");
      case LAST, ORDERED -> new ValueColumn(type, ValueColumn.Choice.LAST_VALUE);
      case DERIVED -> new CombinedColumn.Derived();
    };
  }

  /** See {@link Aggregation.MergedColumn#orderIndex}. */
  int getOrderIndex(int columnIndex) {
    return rule instanceof Aggregation aggregation
        ? aggregation.columns().get(columnIndex).orderIndex()
        : -1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableDefinition definition
        && schema.equals(definition.schema)
        && rule.equals(definition.rule);
  }

  @Override
  public int hashCode() {
    return Objects.hash(schema, rule);
  }

  /** Differs between definitions that are not equal. */
  @Override
  public String toString() {
    return schema + " " + rule;
  }
}
