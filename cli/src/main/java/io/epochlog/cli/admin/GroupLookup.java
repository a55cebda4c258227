package io.epochlog.cli.admin;

import static java.util.Objects.requireNonNull;

import io.epochlog.cli.common.TextTable;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.GroupReading.WindowValues;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.GroupHash;
import io.epochlog.connector.text.JsonValues;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.CatalogTransaction;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.JobStatuses;
import io.epochlog.jobs.jobfile.StoredJob;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.SinkSpec;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** Implements {@code sink get}: it reads one group from the target of a grouped sink. */
record GroupLookup(Sink sink, QueryPlan plan, Schema keySchema) {
  private static final String NULL_TEXT = "\\N";

  /** {@code shardIndex} is absent if no shard has the group, and any of them could get it. */
  record Result(RowBatch key, OptionalInt shardIndex, StoredGroup group) {}

  /** Looks the sink up, and refuses one without groups. */
  static GroupLookup createForSink(
      AdminClient admin, ConnectorRegistry connectors, String jobName, String sinkName) {
    String name = JobStatuses.selectSink(admin.getJobStatus(jobName), sinkName).getName();
    StoredJob job = CatalogTransaction.runTransaction(admin, catalog -> catalog.getJob(jobName));
    ConnectorSpec spec =
        job.findSink(name)
            .map(SinkSpec::getConnector)
            .filter(connector -> connector.getQuery().hasGrouping())
            .orElseThrow(
                () -> new CommandException("sink " + name + " has no query with GROUP BY"));
    Schema output = QueryPlans.getOutputSchema(job.getSpec(), spec);
    List<Column> keyColumns =
        QueryPlans.listGroupKey(spec.getQuery()).stream()
            .map(column -> output.getColumn(output.findColumnIndex(column)))
            .toList();
    return new GroupLookup(
        connectors.createSink(connectors.createOptions(spec), job.getSpec()),
        spec.getQuery(),
        // A group column can be null, which a key cannot.
        new Schema(keyColumns, List.of()));
  }

  /**
   * Under {@code shard_by: vnode} any shard may have the group, whose vnode depends on its split.
   */
  Result readGroup(List<String> keyTexts, Optional<Instant> time) {
    if (time.isPresent() && plan.getGrouping().getWindowsCount() == 0) {
      throw new CommandException("--at needs a sink with windows");
    }
    RowBatch key = parseKey(keyTexts);
    int[] shardIndexes = IntStream.range(0, sink.getShardCount()).toArray();
    if (plan.getGrouping().getShardsByGroupKey()) {
      long hash = new GroupHash(keySchema, QueryPlans.listGroupKey(plan)).computeHash(key, 0);
      shardIndexes = new int[] {GroupHash.findShard(hash, sink.getShardCount())};
    }
    StoredGroup group = null;
    CommandException failure = null;
    for (int shardIndex : shardIndexes) {
      try {
        group = sink.readGroup(shardIndex, key, time);
        if (group.isStored() || shardIndexes.length == 1) {
          return new Result(key, OptionalInt.of(shardIndex), group);
        }
      } catch (SinkException e) {
        failure = new CommandException("shard %d: %s".formatted(shardIndex, e.getMessage()), e);
      }
    }
    if (failure != null) {
      throw failure;
    }
    return new Result(key, OptionalInt.empty(), requireNonNull(group));
  }

  String formatJson(Result result) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json =
        JsonValues.FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      json.writeStartObject().writeObjectPropertyStart("key");
      for (int index = 0; index < keySchema.getColumnCount(); index++) {
        json.writeName(keySchema.getColumn(index).name());
        JsonValues.writeValue(json, result.key().getColumn(index).getObject(0));
      }
      json.writeEndObject().writeName("shard");
      result.shardIndex().ifPresentOrElse(json::writeNumber, json::writeNull);
      StoredGroup group = result.group();
      if (!group.windows().isEmpty()) {
        json.writeObjectPropertyStart("windows");
        group.windows().forEach((name, window) -> writeWindow(json.writeName(name), window));
        json.writeEndObject();
      } else if (group.isStored()) {
        writeValues(json, group.values());
      } else {
        json.writeNullProperty("values");
      }
      json.writeEndObject();
    }
    return text.toString();
  }

  String formatTable(Result result) {
    StoredGroup group = result.group();
    TextTable table = new TextTable();
    if (group.windows().isEmpty()) {
      group.values().forEach((name, value) -> table.addRow(name, formatValue(value)));
      return group.isStored()
          ? table.formatRows("").stripTrailing()
          : "The sink has no such group.";
    }
    Collection<WindowValues> windows = group.windows().values();
    addRow(table, "window", group.windows().keySet().stream());
    addRow(table, "start", windows.stream().map(WindowValues::start));
    addRow(table, "end", windows.stream().map(WindowValues::end));
    for (String name : windows.iterator().next().values().keySet()) {
      addRow(table, name, windows.stream().map(window -> formatValue(window.values().get(name))));
    }
    return table.formatRows("").stripTrailing();
  }

  private RowBatch parseKey(List<String> texts) {
    if (texts.size() != keySchema.getColumnCount()) {
      throw new CommandException(
          "expected one KEY for each of the group columns %s, but got %d"
              .formatted(QueryPlans.listGroupKey(plan), texts.size()));
    }
    RowBatch key = new RowBatch(keySchema);
    RowBuilder row = key.beginRow();
    for (int index = 0; index < texts.size(); index++) {
      try {
        String text = texts.get(index);
        setValue(
            row,
            index,
            text.equals(NULL_TEXT) ? null : KeyFilter.parseValue(keySchema.getColumn(index), text));
      } catch (IllegalArgumentException e) {
        throw new CommandException(String.valueOf(e.getMessage()), e);
      }
    }
    row.endRow(Operation.INSERT, 0);
    return key;
  }

  private static void setValue(RowBuilder row, int column, @Nullable Object value) {
    switch (value) {
      case null -> row.setNull(column);
      case Boolean flag -> row.setBoolean(column, flag);
      case Long number -> row.setLong(column, number);
      // The addition turns negative zero into zero, as GROUP BY does.
      case Float number -> row.setFloat(column, number + 0f);
      case Double number -> row.setDouble(column, number + 0d);
      case BigDecimal number -> row.setDecimal(column, number);
      case byte[] bytes -> row.setBytes(column, bytes);
      case UUID id -> row.setUuid(column, id);
      case LocalDate date -> row.setDate(column, date);
      case Instant time -> row.setTimestamp(column, time);
      default -> row.setString(column, value.toString());
    }
  }

  private static void writeWindow(JsonGenerator json, WindowValues window) {
    json.writeStartObject()
        .writeStringProperty("start", window.start().toString())
        .writeStringProperty("end", window.end().toString());
    writeValues(json, window.values());
    json.writeEndObject();
  }

  private static void writeValues(JsonGenerator json, Map<String, @Nullable Object> values) {
    json.writeObjectPropertyStart("values");
    values.forEach(
        (name, value) -> {
          json.writeName(name);
          if (value instanceof BigDecimal) {
            json.writeNumber(formatValue(value));
          } else {
            JsonValues.writeValue(json, value);
          }
        });
    json.writeEndObject();
  }

  private static String formatValue(@Nullable Object value) {
    return value instanceof BigDecimal number
        ? number.stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }

  private static void addRow(TextTable table, String label, Stream<?> cells) {
    table.addRow(Stream.concat(Stream.of(label), cells).toArray());
  }
}
