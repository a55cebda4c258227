package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.annotations.VisibleForTesting;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the Avro data of one writer's schema. The schema is matched with the mapping once, into a
 * tree of readers that set the columns without building a record object.
 */
final class AvroDecoder implements PayloadDecoder {
  private final ColumnWriter writer;
  private final Schema rootType;
  private final NullToastFields nullToastFields;
  private final ValueReader root;
  private final @Nullable AvroColumnDecoder columnDecoder;
  private boolean usesFastPath = true;

  private interface ValueReader {
    void readValue(AvroInput input, RowBuilder row) throws IOException;
  }

  AvroDecoder(Schema type, FieldTarget target, ColumnWriter writer) {
    this.writer = writer;
    rootType = type;
    nullToastFields = NullToastFields.fromAvro(type);
    root = createReader(type, target);
    columnDecoder =
        type.getType() == Schema.Type.RECORD && target instanceof FieldTarget.Container container
            ? AvroColumnDecoder.createDecoder(
                type, matchFields(type, container), writer.getSchema())
            : null;
  }

  @VisibleForTesting
  void disableFastPath() {
    usesFastPath = false;
  }

  @Override
  public void decodePayload(RowBuilder row, byte[] data, int start, int end) {
    AvroInput input = new AvroInput(data, start, end);
    try {
      root.readValue(input, row);
      if (input.getPosition() != end) {
        throw AvroInput.createError("the record's length does not agree with its schema");
      }
    } catch (EOFException e) {
      throw AvroInput.createError("unexpected end of input");
    } catch (IOException | AvroRuntimeException e) {
      throw AvroInput.createError("a number is malformed");
    }
  }

  @Override
  public void decodeRun(PayloadRun run, RowBatch output) {
    if (columnDecoder == null) {
      run.endRun(0);
    } else {
      columnDecoder.decodeRun(run, output);
    }
  }

  @Override
  public boolean isNull(byte[] data, int start, int end) {
    if (!rootType.isUnion()) {
      return rootType.getType() == Schema.Type.NULL && start == end;
    }
    // The data of a null branch is only its index, in zigzag encoding.
    Integer index = rootType.getIndexNamed("null");
    return index != null && end - start == 1 && data[start] == 2 * index;
  }

  @Override
  public boolean isFromConnect(byte[] data, int start, int end) {
    return rootType.isUnion()
        ? rootType.getTypes().stream().anyMatch(AvroDecoder::hasConnectName)
        : hasConnectName(rootType);
  }

  @Override
  public NullToastFields getNullToastFields(byte[] data, int start, int end) {
    return nullToastFields;
  }

  private static boolean hasConnectName(Schema type) {
    return type.getProp("connect.name") != null;
  }

  /** Returns whether {@code type} is Debezium's structure of a scale and an unscaled value. */
  static boolean isVariableDecimal(Schema type) {
    List<Schema.Field> fields = type.getType() == Schema.Type.RECORD ? type.getFields() : List.of();
    return fields.size() == 2
        && fields.getFirst().schema().getType() == Schema.Type.INT
        && fields.getLast().schema().getType() == Schema.Type.BYTES
        && LogicalType.fromAvro(type).category() == LogicalType.Category.VARIABLE_DECIMAL;
  }

  static BigDecimal readVariableDecimal(AvroInput input, Schema type) throws IOException {
    if (!isVariableDecimal(type)) {
      throw ColumnWriter.createTypeError("the type " + type.getType().getName());
    }
    int scale = input.readInt();
    return ColumnWriter.decodeDecimal(
        input.getData(),
        input.readContent(type.getFields().getLast().schema()),
        input.getPosition(),
        scale);
  }

  private ValueReader createReader(Schema type, FieldTarget target) {
    if (target instanceof FieldTarget.Presence(Runnable listener)) {
      return (input, _) -> {
        listener.run();
        input.skipValue(type);
      };
    }
    if (type.getType() == Schema.Type.NULL) {
      return (_, _) -> {};
    }
    if (type.isUnion()) {
      ValueReader[] branches =
          type.getTypes().stream()
              .map(branch -> createReader(branch, target))
              .toArray(ValueReader[]::new);
      return (input, row) -> branches[input.readIndex(branches.length)].readValue(input, row);
    }
    return switch (target) {
      case FieldTarget.Ignored _, FieldTarget.Presence _ -> (input, _) -> input.skipValue(type);
      case FieldTarget.Leaf(int column) -> new ColumnReader(type, column);
      case FieldTarget.Multiple(List<FieldTarget> targets) -> createRepeatedReader(type, targets);
      case FieldTarget.Container container ->
          switch (type.getType()) {
            case RECORD -> createRecordReader(type, container);
            case MAP -> createMapReader(type.getValueType(), container);
            case ARRAY -> createArrayReader(type.getElementType(), container);
            default ->
                (_, _) -> {
                  throw container.createTypeError("the type " + type.getType().getName());
                };
          };
    };
  }

  private ValueReader createRepeatedReader(Schema type, List<FieldTarget> targets) {
    List<ValueReader> readers = targets.stream().map(part -> createReader(type, part)).toList();
    return (input, row) -> {
      int start = input.getPosition();
      for (ValueReader reader : readers) {
        input.setPosition(start);
        reader.readValue(input, row);
      }
    };
  }

  private static List<@Nullable FieldTarget> matchFields(
      Schema type, FieldTarget.Container container) {
    return container.matchFields(
        type.getFields().stream()
            .map(field -> Stream.concat(Stream.of(field.name()), field.aliases().stream()).toList())
            .toList());
  }

  private ValueReader createRecordReader(Schema type, FieldTarget.Container container) {
    List<Schema.Field> fields = type.getFields();
    List<@Nullable FieldTarget> targets = matchFields(type, container);
    ValueReader[] readers = new ValueReader[fields.size()];
    AvroFieldPlan plan = new AvroFieldPlan(fields.size());
    for (Schema.Field field : fields) {
      FieldTarget target = targets.get(field.pos());
      readers[field.pos()] =
          target == null
              ? createUnknownFieldReader(field, container)
              : createReader(field.schema(), target);
      if (target instanceof FieldTarget.Leaf(int column)) {
        plan.addField(field, column, writer);
      } else if (target instanceof FieldTarget.Ignored) {
        plan.addField(field, AvroFieldPlan.IGNORED, writer);
      }
    }
    return (input, row) -> {
      for (int index = 0; index < readers.length; index++) {
        index = usesFastPath ? plan.readFields(input, row, index) : index;
        if (index < readers.length) {
          readers[index].readValue(input, row);
        }
      }
    };
  }

  /** A null is how Avro leaves a field out. */
  private static ValueReader createUnknownFieldReader(
      Schema.Field field, FieldTarget.Container container) {
    return (input, _) -> {
      Schema type = field.schema().isUnion() ? input.readBranch(field.schema()) : field.schema();
      if (type.getType() != Schema.Type.NULL) {
        throw container.createUnknownFieldError(field.name(), field.pos(), /* isDeclared= */ true);
      }
    };
  }

  private ValueReader createMapReader(Schema valueType, FieldTarget.Container container) {
    Function<FieldTarget, ValueReader> readers = createReaderCache(valueType);
    return (input, row) -> {
      Set<FieldTarget> seenTargets = new HashSet<>();
      input.readItems(
          index ->
              readers
                  .apply(container.getMapEntry(input.readString(), index, seenTargets))
                  .readValue(input, row));
    };
  }

  private ValueReader createArrayReader(Schema elementType, FieldTarget.Container container) {
    Function<FieldTarget, ValueReader> readers = createReaderCache(elementType);
    return (input, row) ->
        input.readItems(index -> readers.apply(container.getElement(index)).readValue(input, row));
  }

  private Function<FieldTarget, ValueReader> createReaderCache(Schema type) {
    Map<FieldTarget, ValueReader> readers = new HashMap<>();
    return target -> readers.computeIfAbsent(target, _ -> createReader(type, target));
  }

  /** Reads a value that is neither a union nor null into its column. */
  private final class ColumnReader implements ValueReader {
    private final Schema type;
    private final Schema.Type primitive;
    private final LogicalType logicalType;
    private final int column;
    private final boolean convertsToJson;

    ColumnReader(Schema type, int column) {
      this.type = type;
      this.column = column;
      primitive = type.getType();
      logicalType = LogicalType.fromAvro(type);
      convertsToJson = writer.getKind(column) == Kind.JSON && !logicalType.equals(LogicalType.JSON);
    }

    @Override
    public void readValue(AvroInput input, RowBuilder row) throws IOException {
      try {
        if (convertsToJson) {
          row.setBytes(column, AvroJson.convertValue(input, type));
          return;
        }
        switch (primitive) {
          case BOOLEAN -> writer.setBoolean(row, column, input.readBoolean());
          case INT -> writer.setInteger(row, column, input.readInt(), logicalType);
          case LONG -> writer.setInteger(row, column, input.readLong(), logicalType);
          case FLOAT -> writer.setFloating(row, column, input.readFloat());
          case DOUBLE -> writer.setFloating(row, column, input.readDouble());
          case STRING ->
              writer.setText(
                  row, column, input.getData(), input.readContent(type), input.getPosition());
          case BYTES, FIXED ->
              writer.setBinary(
                  row,
                  column,
                  input.getData(),
                  input.readContent(type),
                  input.getPosition(),
                  logicalType);
          case ENUM -> {
            List<String> symbols = type.getEnumSymbols();
            byte[] symbol = symbols.get(input.readIndex(symbols.size())).getBytes(UTF_8);
            writer.setText(row, column, symbol, 0, symbol.length);
          }
          default -> writer.setDecimal(row, column, readVariableDecimal(input, type));
        }
      } catch (InputException e) {
        throw writer.addField(e, column);
      }
    }
  }
}
