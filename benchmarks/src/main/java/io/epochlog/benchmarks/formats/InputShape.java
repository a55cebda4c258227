package io.epochlog.benchmarks.formats;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A form of the benchmark's input. All are derived from the generator's card events. */
enum InputShape {
  CARD,
  /** Each record has its own order of fields, and lacks a fifth of those outside the key. */
  SHUFFLED,
  /** With a further column of escapes and non-ASCII text. */
  TEXT,
  /** The columns are in objects of six fields. */
  NESTED,
  /** Three columns. */
  NARROW,
  /** 300 columns. */
  WIDE;

  private static final RowGenerator GENERATOR =
      new RowGenerator(
          GeneratorOptions.createUnlimited(1, RowShape.CARD_EVENT), FormatsCommand.SPLIT_COUNT);
  private static final List<Column> CARD_COLUMNS = GENERATOR.getSchema().columns();
  private static final List<String> WORDS =
      List.of(
          "Café",
          "\"Le Bœuf\"",
          "東京",
          "line\nbreak",
          "C:\\pos",
          "😀",
          "Straße",
          "market",
          "Москва");

  Schema createSchema() {
    List<Column> columns =
        new ArrayList<>(this == NARROW ? CARD_COLUMNS.subList(0, 3) : CARD_COLUMNS);
    if (this == TEXT) {
      columns.add(new Column("description", ColumnType.STRING));
    }
    while (this == WIDE && columns.size() < 300) {
      Column original = CARD_COLUMNS.get(columns.size() % CARD_COLUMNS.size());
      columns.add(new Column(original.name() + "_" + columns.size(), original.type()));
    }
    return new Schema(columns, GENERATOR.getSchema().key());
  }

  /** Returns the name of the object that holds {@code column} in a nested record. */
  static String getGroupName(int column) {
    return "group_" + column / 6;
  }

  /** Passes the values of each of a split's rows to {@code consumer}. */
  void generateRows(int split, int rowCount, Consumer<List<Object>> consumer) {
    Random random = new Random(split);
    RowBatch events = new RowBatch(GENERATOR.getSchema());
    int columnCount = this == TEXT ? CARD_COLUMNS.size() : createSchema().getColumnCount();
    int eventCount = Math.ceilDiv(columnCount, CARD_COLUMNS.size());
    for (long row = 0; row < rowCount; row++) {
      events.clear();
      GENERATOR.appendRows(events, split, row * eventCount, eventCount);
      List<Object> values = new ArrayList<>();
      for (int column = 0; column < columnCount; column++) {
        values.add(
            requireNonNull(
                events
                    .getColumn(column % CARD_COLUMNS.size())
                    .getObject(column / CARD_COLUMNS.size())));
      }
      if (this == TEXT) {
        values.add(random.ints(12, 0, WORDS.size()).mapToObj(WORDS::get).collect(joining(" ")));
      }
      consumer.accept(values);
    }
  }

  byte[] encodeJson(Schema schema, List<Object> values) {
    List<Integer> columns = new ArrayList<>(IntStream.range(0, values.size()).boxed().toList());
    if (this == SHUFFLED) {
      Random random = new Random(values.hashCode());
      columns.removeIf(column -> column > 0 && random.nextInt(5) == 0);
      Collections.shuffle(columns, random);
    }
    ObjectNode record = JsonMapper.shared().createObjectNode();
    for (int column : columns) {
      (this == NESTED ? record.withObjectProperty(getGroupName(column)) : record)
          .putPOJO(schema.getColumn(column).name(), values.get(column));
    }
    return JsonMapper.shared().writeValueAsBytes(record);
  }
}
