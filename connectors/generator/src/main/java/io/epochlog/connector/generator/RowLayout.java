package io.epochlog.connector.generator;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Columns and the fillers that generate them. Not modified once it is complete. */
final class RowLayout {
  private static final int KEY_BYTES = 16;
  private static final int FEATURE_COUNT = 250;

  private final List<String> key;
  private final List<Column> columns = new ArrayList<>();
  private final List<ColumnFiller> fillers = new ArrayList<>();
  private int estimatedRowBytes;

  RowLayout(List<String> key) {
    this.key = key;
  }

  static RowLayout createForShape(RowShape shape, int rowBytes) {
    int payloadBytes = rowBytes - KEY_BYTES;
    return switch (shape) {
      case CARD_EVENT -> CardEventColumns.createLayout();
      case FEATURE ->
          new RowLayout(List.of("card_token"))
              .addColumn("card_token", ColumnType.UUID, NumberFillers::fillKeyTokens)
              .addColumn("event_count", ColumnType.INT64, NumberFillers::fillOnes)
              .addColumn("amount_cents", ColumnType.INT64, NumberFillers::fillAmounts)
              .addColumn("event_time", ColumnType.TIMESTAMP, NumberFillers::fillEventTimes);
      case TINY ->
          new RowLayout(List.of("id"))
              .addColumn("id", ColumnType.INT64, NumberFillers::fillKeyNumbers)
              .addColumn("event_time", ColumnType.TIMESTAMP, NumberFillers::fillEventTimes)
              .addColumn("amount", ColumnType.INT32, NumberFillers::fillAmounts);
      case FEATURES_1K -> createFeatureLayout();
      case JSON_EVENT ->
          createKeyedLayout()
              .addColumn("event_time", ColumnType.TIMESTAMP, NumberFillers::fillEventTimes)
              .addColumn("status", ColumnType.STRING, 8, TextFillers::fillStatuses)
              .addColumn("region", ColumnType.STRING, 12, TextFillers::fillLabels)
              .addColumn("document", ColumnType.JSON, 210, TextFillers::fillJsonDocuments);
      case INCOMPRESSIBLE ->
          createKeyedLayout()
              .addColumn(
                  "payload",
                  ColumnType.BYTES,
                  payloadBytes,
                  TextFillers.createRandomBytes(payloadBytes));
      case WIDE ->
          createKeyedLayout()
              .addColumn(
                  "payload",
                  ColumnType.STRING,
                  payloadBytes,
                  TextFillers.createWords(payloadBytes));
    };
  }

  /** Uses the shape's values if {@code schema} extends its schema, and generic values elsewhere. */
  static RowLayout createForSchema(Schema schema, RowShape shape, int rowBytes) {
    RowLayout layout = createForShape(shape, rowBytes);
    int sharedCount = Math.min(layout.columns.size(), schema.getColumnCount());
    if (!schema.key().equals(layout.key)
        || !schema.columns().subList(0, sharedCount).equals(layout.columns)) {
      layout = new RowLayout(schema.key());
    }
    for (Column column : schema.columns().subList(layout.columns.size(), schema.getColumnCount())) {
      GenericColumns.addColumn(layout, column, schema.key().contains(column.name()));
    }
    return layout;
  }

  private static RowLayout createKeyedLayout() {
    return new RowLayout(List.of("id"))
        .addColumn("id", ColumnType.UUID, NumberFillers::fillKeyTokens);
  }

  private static RowLayout createFeatureLayout() {
    RowLayout layout =
        createKeyedLayout()
            .addColumn("event_time", ColumnType.TIMESTAMP, NumberFillers::fillEventTimes);
    for (int feature = 1; feature <= FEATURE_COUNT; feature++) {
      layout.addColumn("feature_" + feature, ColumnType.FLOAT32, NumberFillers::fillNormalFloats);
    }
    return layout;
  }

  RowLayout addColumn(String name, ColumnType type, ColumnFiller filler) {
    return addColumn(name, type, type.getFixedWidthBytes(), filler);
  }

  RowLayout addColumn(String name, ColumnType type, int meanBytes, ColumnFiller filler) {
    columns.add(new Column(name, type));
    fillers.add(filler);
    estimatedRowBytes += meanBytes;
    return this;
  }

  Schema createSchema() {
    return new Schema(columns, key);
  }

  int getEstimatedRowBytes() {
    return estimatedRowBytes;
  }

  void fillColumns(RowSpan span) {
    for (int column = 0; column < fillers.size(); column++) {
      fillers.get(column).fillColumn(span, column);
    }
  }
}
