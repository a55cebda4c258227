package io.epochlog.benchmarks.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alibaba.fastjson2.JSONReader;
import com.alibaba.fastjson2.util.Fnv;
import com.dslplatform.json.DslJson;
import com.dslplatform.json.NumberConverter;
import com.google.common.base.Utf8;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.text.*;
import io.epochlog.core.row.*;
import io.epochlog.core.schema.*;
import io.epochlog.core.schema.ColumnType.Kind;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import org.simdjson.SimdJsonParser;
import tools.jackson.core.*;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.Named;

/** Times one JSON parser, from bytes to a RowBatch. Arguments: the candidate, then shapes. */
public final class ParserCandidates {
  interface Candidate { void parseRecord(RowBuilder row, byte[] json) throws IOException; }

  public static void main(String[] arguments) throws Exception {
    System.out.print(arguments[0]);
    for (String shapeName : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      InputShape shape = InputShape.valueOf(shapeName);
      Schema schema = shape.createSchema();
      List<byte[]> records = new ArrayList<>();
      shape.generateRows(0, Integer.getInteger("values", 900_000) / schema.getColumnCount(), values -> records.add(shape.encodeJson(schema, values)));
      RowBatch rows = new RowBatch(schema);
      KeyHasher hasher = new KeyHasher(new Schema(schema.columns(), List.of()));
      long[] nanos = new long[Integer.getInteger("rounds", 21)];
      long checksum = 0;
      for (int round = 0; round < nanos.length; round++) {
        Candidate candidate = createCandidate(arguments[0], schema, records);
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (byte[] json : records) {
          if (rows.getRowCount() >= 512) { rows.clear(); }
          RowBuilder row = rows.beginRow();
          candidate.parseRecord(row, json);
          row.endRow(Operation.INSERT, 0);
          if (round == 0) { checksum += hasher.computeHash(rows, rows.getRowCount() - 1); }
        }
        nanos[round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / records.size();
      }
      Arrays.sort(nanos);
      System.out.printf(" | %s %dB %d ns (%04x)", shape, records.get(99).length, nanos[nanos.length / 2], checksum & 0xffff);
    }
    System.out.println();
  }

  static void checkUtf8(byte[] json) {
    if (!Utf8.isWellFormed(json)) { throw new IllegalStateException("invalid UTF-8"); }
  }

  static Candidate createCandidate(String name, Schema schema, List<byte[]> records) {
    FieldMapping mapping = FieldMapping.parse(ConnectorOptions.create("file", Path.of(".")));
    ValueParser values = new ValueParser(schema, mapping.times());
    Kind[] kinds = schema.columns().stream().map(column -> column.type().kind()).toArray(Kind[]::new);
    List<String> names = schema.columns().stream().map(Column::name).toList();
    Map<String, Integer> columns = new HashMap<>();
    names.forEach(column -> columns.put(column, columns.size()));
    switch (name) {
      case "product": {
        JsonObjectParser parser = new JsonObjectParser(schema, mapping.createTarget(schema, FieldPath.VALUE_ROOT), mapping.times(), Conventions.NONE, "");
        return (row, json) -> parser.parseObject(row, json, 0, json.length);
      }
      case "jackson-matcher": {
        JsonFactory factory = new JsonFactory();
        var matcher = factory.constructNameMatcher(names.stream().map(Named::fromString).toList(), false);
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        records.forEach(all::writeBytes);
        JsonParser parser = factory.createParser(ObjectReadContext.empty(), all.toByteArray());
        return (row, json) -> {
          checkUtf8(json);
          parser.nextToken();
          for (int column = parser.nextNameMatch(matcher); column >= 0; column = parser.nextNameMatch(matcher)) {
            if (parser.nextToken() == JsonToken.VALUE_STRING) { values.parseValue(row, column, parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength()); }
            else if (kinds[column] == Kind.FLOAT32) { row.setFloat(column, parser.getFloatValue()); }
            else { row.setLong(column, parser.getLongValue()); }
          }
        };
      }
      case "fastjson2": {
        long[] hashes = new long[4096];
        int[] indexes = new int[4096];
        columns.forEach((column, index) -> { long hash = Fnv.hashCode64(column); int slot = findSlot(hashes, hash); hashes[slot] = hash; indexes[slot] = index; });
        return (row, json) -> {
          checkUtf8(json);
          try (JSONReader reader = JSONReader.of(json)) {
            reader.nextIfObjectStart();
            while (!reader.nextIfObjectEnd()) {
              int column = indexes[findSlot(hashes, reader.readFieldNameHashCode())];
              if (kinds[column] == Kind.UUID) { row.setUuid(column, reader.readUUID()); }
              else if (reader.isString()) { byte[] text = reader.readString().getBytes(UTF_8); values.parseValue(row, column, text, 0, text.length); }
              else if (kinds[column] == Kind.FLOAT32) { row.setFloat(column, reader.readFloatValue()); }
              else { row.setLong(column, reader.readInt64Value()); }
            }
          }
        };
      }
      case "dsl-json": {
        var reader = new DslJson<>().newReader();
        long[] hashes = new long[4096];
        int[] indexes = new int[4096];
        columns.forEach((column, index) -> { long hash = column.chars().reduce(0x811c9dc5, (state, next) -> (state ^ next) * 0x1000193); int slot = findSlot(hashes, hash); hashes[slot] = hash; indexes[slot] = index; });
        return (row, json) -> {
          checkUtf8(json);
          reader.process(json, json.length).getNextToken();
          do {
            reader.getNextToken();
            int column = indexes[findSlot(hashes, reader.fillName())];
            if (reader.getNextToken() == '"') { byte[] text = reader.readString().getBytes(UTF_8); values.parseValue(row, column, text, 0, text.length); }
            else if (kinds[column] == Kind.FLOAT32) { row.setFloat(column, NumberConverter.deserializeFloat(reader)); }
            else { row.setLong(column, NumberConverter.deserializeLong(reader)); }
          } while (reader.getNextToken() == ',');
        };
      }
      default: {
        SimdJsonParser parser = new SimdJsonParser(1 << 16, 500);
        return (row, json) -> parser.parse(json, json.length).objectIterator().forEachRemaining(field -> {
          int column = columns.get(field.getKey());
          if (field.getValue().isString()) { byte[] text = field.getValue().asString().getBytes(UTF_8); values.parseValue(row, column, text, 0, text.length); }
          else if (kinds[column] == Kind.FLOAT32) { row.setFloat(column, (float) field.getValue().asDouble()); }
          else { row.setLong(column, field.getValue().asLong()); }
        });
      }
    }
  }

  static int findSlot(long[] hashes, long hash) {
    int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> 52);
    while (hashes[slot] != 0 && hashes[slot] != hash) { slot = (slot + 1) & 4095; }
    return slot;
  }
}
