package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Creates a table for a log's schema, or checks and extends an existing one. */
final class TableSchemas {
  static final Column EPOCH = new Column("_epoch", ColumnType.INT64);
  static final Column VNODE = new Column("_vnode", ColumnType.INT32);
  static final Column SEQUENCE = new Column("_seq", ColumnType.INT64);
  static final Column OPERATION = new Column("_op", ColumnType.STRING);

  /** The sink fills these if the table has them. */
  private static final List<Column> METADATA_COLUMNS = List.of(EPOCH, VNODE, SEQUENCE, OPERATION);

  private static final int MAX_ATTEMPT_COUNT = 5;

  private TableSchemas() {}

  static void validateColumnNames(Schema schema) {
    for (Column column : schema.columns()) {
      if (METADATA_COLUMNS.stream().map(Column::name).anyMatch(column.name()::equalsIgnoreCase)) {
        throw new InvalidOptionException(
            "table", "the sink reserves the column name " + column.name() + "; rename the column");
      }
    }
  }

  /** Loads the table. Lanes race to create it, and the losers load the winner's. */
  static Table openTable(Catalog catalog, TableIdentifier name, Schema schema) {
    try {
      return catalog.loadTable(name);
    } catch (NoSuchTableException | NoSuchNamespaceException missing) {
      try {
        createNamespace((SupportsNamespaces) catalog, name.namespace());
        return createTable(catalog, name, schema);
      } catch (RuntimeException failure) {
        if (!catalog.tableExists(name)) {
          throw failure;
        }
        return catalog.loadTable(name);
      }
    }
  }

  /** Adds the columns that {@code table} lacks, and refuses a table that cannot take the rows. */
  static void prepareTable(Table table, Schema schema) throws SinkException {
    validateTable(table, schema);
    for (int attempt = 1; ; attempt++) {
      List<Column> missing =
          schema.columns().stream().filter(column -> findField(table, column) == null).toList();
      if (missing.isEmpty()) {
        return;
      }
      try {
        UpdateSchema update = table.updateSchema();
        missing.forEach(column -> update.addColumn(null, column.name(), getType(column.type())));
        update.commit();
      } catch (CommitFailedException conflict) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
      table.refresh();
    }
  }

  /** Returns the top-level field with the column's name, in the same case if there is one. */
  static Types.@Nullable NestedField findField(Table table, Column column) {
    Types.StructType fields = table.schema().asStruct();
    Types.NestedField exact = fields.field(column.name());
    return exact != null ? exact : fields.caseInsensitiveField(column.name());
  }

  private static void validateTable(Table table, Schema schema) throws SinkException {
    if (TableUtil.formatVersion(table) < 2) {
      throw createRejection(table, "has format version 1; set its format-version property to 2");
    }
    if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw createRejection(table, "is encrypted, which this sink does not support");
    }
    Set<Integer> filledFieldIds = new HashSet<>();
    for (Column column :
        Stream.concat(schema.columns().stream(), METADATA_COLUMNS.stream()).toList()) {
      Types.NestedField field = findField(table, column);
      Type type = getType(column.type());
      if (field != null && !canHoldValues(field.type(), type)) {
        throw createRejection(
            table,
            "has column %s of type %s; expected %s".formatted(field.name(), field.type(), type));
      }
      if (field != null) {
        filledFieldIds.add(field.fieldId());
      }
    }
    for (Types.NestedField field : table.schema().columns()) {
      if (field.isRequired()
          && field.writeDefault() == null
          && !filledFieldIds.contains(field.fieldId())) {
        throw createRejection(
            table,
            "requires column %s, which the job lacks; make it optional".formatted(field.name()));
      }
    }
  }

  /** Accepts the promotions of Iceberg's schema evolution that leave the values unchanged. */
  private static boolean canHoldValues(Type actual, Type expected) {
    return actual.equals(expected)
        || (actual.isPrimitiveType()
            && expected.typeId() != Type.TypeID.DATE
            && TypeUtil.isPromotionAllowed(expected, actual.asPrimitiveType()));
  }

  private static void createNamespace(SupportsNamespaces catalog, Namespace namespace) {
    try {
      catalog.createNamespace(namespace);
    } catch (RuntimeException failure) {
      if (!catalog.namespaceExists(namespace)) {
        throw failure;
      }
    }
  }

  private static Table createTable(Catalog catalog, TableIdentifier name, Schema schema) {
    List<Types.NestedField> fields = new ArrayList<>();
    Stream.concat(schema.columns().stream(), Stream.of(EPOCH, VNODE, SEQUENCE))
        .forEach(
            column ->
                fields.add(
                    Types.NestedField.optional(
                        fields.size() + 1, column.name(), getType(column.type()))));
    return catalog
        .buildTable(name, new org.apache.iceberg.Schema(fields))
        .withProperty(TableProperties.FORMAT_VERSION, "2")
        .withProperty(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
        .create();
  }

  private static Type getType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT8, INT16, INT32 -> Types.IntegerType.get();
      case INT64 -> Types.LongType.get();
      case FLOAT32 -> Types.FloatType.get();
      case FLOAT64 -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case STRING, JSON -> Types.StringType.get();
      case BYTES -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
    };
  }

  private static SinkException createRejection(Table table, String reason) {
    return new SinkException(
        SinkException.Kind.REJECTED, "table " + table.name() + " " + reason, null);
  }
}
