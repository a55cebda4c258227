package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SchemaRegistryServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes single records, and prints each row as its operation and values. */
final class DecoderFixture {
  private static final VnodeRange VNODES = new VnodeRange(0, 4);

  private final Schema schema;
  private ConnectorOptions options = ConnectorOptions.create("kafka", Path.of("."));
  private final FieldHistory history = new FieldHistory();
  private String headerName = "trace";
  private long offset = 812;
  private @Nullable RecordDecoder decoder;
  private byte @Nullable [] replacement;

  private record TestRecord(
      byte[] data,
      int keyLength,
      int valueLength,
      FieldHistory history,
      String headerName,
      long offset)
      implements SourceRecord {
    @Override
    public FieldHistory getFieldHistory() {
      return history;
    }

    @Override
    public byte[] getData() {
      return data;
    }

    @Override
    public int getKeyStart() {
      return 1;
    }

    @Override
    public int getKeyLength() {
      return keyLength;
    }

    @Override
    public int getValueStart() {
      return 1 + Math.max(0, keyLength);
    }

    @Override
    public int getValueLength() {
      return valueLength;
    }

    @Override
    public String getTopic() {
      return "events";
    }

    @Override
    public int getPartition() {
      return 3;
    }

    @Override
    public long getOffset() {
      return offset;
    }

    @Override
    public long getTimestampMillis() {
      return 1_774_967_400_123L;
    }

    @Override
    public List<RecordHeader> getHeaders() {
      return List.of(
          new RecordHeader("retry.count", new byte[] {'1'}),
          new RecordHeader("retry.count", new byte[] {'2'}),
          new RecordHeader(headerName, new byte[] {-1}));
    }
  }

  /**
   * Each column is a definition such as {@code "id int64"}, which a path may follow. The first is
   * the key.
   */
  DecoderFixture(String... definitions) {
    history.setLaterEvents((_, _) -> false);
    List<Column> columns = new ArrayList<>();
    for (String definition : definitions) {
      String[] parts = definition.split(" ", 3);
      columns.add(new Column(parts[0], ColumnType.parse(parts[1])));
      if (parts.length == 3) {
        setOption("fields." + parts[0], parts[2]);
      }
    }
    schema = new Schema(columns, List.of(columns.getFirst().name()));
  }

  DecoderFixture setOption(String key, String... values) {
    options = options.withOption(key, values);
    decoder = null;
    return this;
  }

  /** Sets the JSON object that replaces the value of each later record. */
  DecoderFixture setReplacement(String json) {
    replacement = encodeText(json);
    return this;
  }

  SnapshotVersions getSnapshotVersions() {
    return history.getSnapshotVersions();
  }

  /** Sets the name of the last header of each later record. */
  DecoderFixture setHeaderName(String name) {
    headerName = name;
    return this;
  }

  DecoderFixture setOffset(long recordOffset) {
    offset = recordOffset;
    return this;
  }

  DecoderFixture setRegistry(String format, SchemaRegistryServer registry) {
    return setOption("format", format).setOption("schema_registry.url", registry.getUrl());
  }

  RecordFormat createFormat(InputRequirement... requirements) {
    RecordFormat format = RecordFormat.parse(options);
    options.rejectUnknownKeys(List.of());
    format.checkJob(schema, Set.of(requirements));
    return format;
  }

  /** Single quotes in the arguments stand for double quotes. */
  String decodeText(@Nullable String key, @Nullable String value) {
    return decodeRecord(encodeText(key), encodeText(value));
  }

  /** Returns the rows or the error, once the registry has answered or failed. */
  String decodeRecord(byte @Nullable [] key, byte @Nullable [] value) {
    byte[] padding = {'7'};
    byte[] data =
        Bytes.concat(
            padding, key == null ? new byte[0] : key, value == null ? new byte[0] : value, padding);
    SourceRecord record =
        new TestRecord(
            data,
            key == null ? -1 : key.length,
            value == null ? -1 : value.length,
            history,
            headerName,
            offset);
    decoder = decoder == null ? new RecordDecoder(schema, createFormat()) : decoder;
    RowBatch rows = new RowBatch(schema);
    while (true) {
      try {
        if (replacement != null) {
          decoder.appendReplacement(record, replacement, rows, VNODES);
        } else if (decoder.isTombstone(record)) {
          decoder.appendDeletion(record, rows, VNODES);
        } else {
          decoder.appendValue(record, rows, VNODES);
        }
        return IntStream.range(0, rows.getRowCount())
            .mapToObj(row -> formatRow(rows, row))
            .collect(joining("; "));
      } catch (InputException e) {
        assertThat(rows.getRowCount()).isZero();
        return "rejected: " + e.getMessage();
      } catch (DecoderUnavailableException e) {
        assertThat(rows.getRowCount()).isZero();
        if (e.getMessage() != null) {
          return "unavailable: " + e.getMessage();
        }
        e.waitForRetry();
      }
    }
  }

  static byte @Nullable [] encodeText(@Nullable String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
  }

  /** Returns a copy of {@code payload} that is truncated, or has one other byte. */
  static byte[] mutateBytes(byte[] payload, Random random) {
    byte[] copy = payload.clone();
    copy[random.nextInt(copy.length)] = (byte) random.nextInt();
    return random.nextInt(4) == 0 ? Arrays.copyOf(payload, random.nextInt(copy.length)) : copy;
  }

  private static String formatRow(RowBatch rows, int row) {
    return IntStream.range(0, rows.getSchema().getColumnCount())
        .mapToObj(column -> rows.getColumn(column).getObject(row))
        .map(value -> value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : "" + value)
        .collect(joining("|", rows.getOperation(row) + " ", ""));
  }
}
