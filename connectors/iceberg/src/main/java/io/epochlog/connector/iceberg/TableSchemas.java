package io.epochlog.connector.iceberg;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.avro.AvroSchemaUtil;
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

/** Creates a table for a log's schema, or checks and extends an existing one. */
final class TableSchemas {
  static final Column EPOCH = new Column("_epoch", ColumnType.INT64);
  static final Column VNODE = new Column("_vnode", ColumnType.INT32);
  static final Column SEQUENCE = new Column("_seq", ColumnType.INT64);
  static final Column OPERATION = new Column("_op", ColumnType.STRING);

  /** The sink fills these if the table has them. */
  private static final List<Column> METADATA_COLUMNS = List.of(EPOCH, VNODE, SEQUENCE, OPERATION);

  private static final int MAX_ATTEMPT_COUNT = 10;

  private TableSchemas() {}

  static void validateColumnNames(Schema schema) {
    for (Column column : schema.columns()) {
      if (METADATA_COLUMNS.stream().map(Column::name).anyMatch(column.name()::equalsIgnoreCase)) {
        throw new InvalidOptionException(
            "table", "the sink reserves the column name " + column.name() + "; rename the column");
      }
    }
  }

  static boolean isMetadataColumn(String name) {
    return METADATA_COLUMNS.stream().anyMatch(column -> column.name().equals(name));
  }

  static void validatePartitionTerms(List<String> partitionTerms, Schema schema) {
    if (!partitionTerms.isEmpty()) {
      PartitionTerms.buildSpec(partitionTerms, convertSchema(schema));
    }
  }

  /** Loads the table. Sink tasks race to create it, and the losers load the winner's. */
  static Table openTable(Catalog catalog, IcebergOptions options, Schema schema) {
    TableIdentifier name = options.table();
    try {
      return catalog.loadTable(name);
    } catch (NoSuchTableException | NoSuchNamespaceException missing) {
      try {
        createNamespace((SupportsNamespaces) catalog, name.namespace());
        return createTable(catalog, options, convertSchema(schema));
      } catch (RuntimeException failure) {
        if (!catalog.tableExists(name)) {
          throw failure;
        }
        return catalog.loadTable(name);
      }
    }
  }

  /**
   * Adds the columns that {@code table} lacks, and refuses a table that cannot take the rows. Sink
   * tasks race to make the same changes, and the losers find them made.
   *
   * @return the field id of each column, as stored in the table's properties
   */
  static Map<String, Integer> prepareTable(Table table, Schema schema, PropertyKeys keys)
      throws SinkException {
    TableOperations operations = ((HasTableOperations) table).operations();
    for (int attempt = 1; ; attempt++) {
      TableMetadata base = operations.current();
      Map<String, Integer> fieldIds = matchColumns(table, base, schema, keys);
      if (isPrepared(base, schema, keys, fieldIds)) {
        return fieldIds;
      }
      List<Column> missing = listMissingColumns(schema, fieldIds);
      try {
        CommitClock.commitChange(
            operations,
            base,
            transaction -> {
              if (!missing.isEmpty()) {
                fieldIds.putAll(addColumns(transaction, missing));
              }
              UpdateProperties properties = transaction.updateProperties();
              FieldIds.storeMapping(properties, base, keys, fieldIds);
              properties.commit();
            });
      } catch (CommitFailedException conflict) {
        if (attempt >= MAX_ATTEMPT_COUNT) {
          throw conflict;
        }
      }
      table.refresh();
    }
  }

  /** Returns the result of {@link #prepareTable}, unless that would change {@code table}. */
  static Optional<Map<String, Integer>> findFieldIds(Table table, Schema schema, PropertyKeys keys)
      throws SinkException {
    TableMetadata base = ((HasTableOperations) table).operations().current();
    return Optional.of(matchColumns(table, base, schema, keys))
        .filter(fieldIds -> isPrepared(base, schema, keys, fieldIds));
  }

  private static Map<String, Integer> matchColumns(
      Table table, TableMetadata base, Schema schema, PropertyKeys keys) throws SinkException {
    List<Column> columns =
        Stream.concat(schema.columns().stream(), METADATA_COLUMNS.stream()).toList();
    Map<String, Integer> fieldIds = FieldIds.matchColumns(base, keys, columns);
    validateTable(table, columns, fieldIds);
    checkNamesAvailable(table, listMissingColumns(schema, fieldIds), fieldIds);
    return fieldIds;
  }

  private static List<Column> listMissingColumns(Schema schema, Map<String, Integer> fieldIds) {
    return schema.columns().stream()
        .filter(column -> !fieldIds.containsKey(column.name()))
        .toList();
  }

  private static boolean isPrepared(
      TableMetadata base, Schema schema, PropertyKeys keys, Map<String, Integer> fieldIds) {
    return schema.columns().stream().map(Column::name).allMatch(fieldIds::containsKey)
        && fieldIds.equals(FieldIds.readStored(base, keys));
  }

  private static void checkNamesAvailable(
      Table table, List<Column> missing, Map<String, Integer> fieldIds) throws SinkException {
    Set<String> missingNames = missing.stream().map(Column::name).collect(Collectors.toSet());
    for (Map.Entry<String, Integer> entry : fieldIds.entrySet()) {
      String name = table.schema().findColumnName(entry.getValue());
      if (missingNames.contains(name)) {
        throw createRejection(
            table,
            "has a column %s that holds the job's column %s; %s"
                .formatted(name, entry.getKey(), "rename it, and the sink adds the job's " + name));
      }
    }
  }

  /**
   * Returns the field ids of the added columns. A name gets trailing underscores while Iceberg,
   * Parquet or a query engine could not distinguish it from that of a column or partition field.
   */
  private static Map<String, Integer> addColumns(Transaction transaction, List<Column> columns) {
    Table table = transaction.table();
    Set<String> usedNames =
        Stream.concat(
                TypeUtil.indexByName(table.schema().asStruct()).keySet().stream(),
                table.specs().values().stream()
                    .flatMap(spec -> spec.fields().stream().map(PartitionField::name)))
            .map(TableSchemas::normalizeName)
            .collect(Collectors.toCollection(HashSet::new));
    Map<String, String> fieldNames = new HashMap<>();
    UpdateSchema update = transaction.updateSchema();
    for (Column column : columns) {
      String name = column.name();
      while (!usedNames.add(normalizeName(name))) {
        name += "_";
      }
      update.addColumn(null, name, getType(column.type()));
      fieldNames.put(column.name(), name);
    }
    update.commit();
    Types.StructType fields = table.schema().asStruct();
    return Maps.transformValues(fieldNames, name -> fields.field(name).fieldId());
  }

  private static String normalizeName(String name) {
    return AvroSchemaUtil.makeCompatibleName(name).toLowerCase(Locale.ROOT);
  }

  private static void validateTable(
      Table table, List<Column> columns, Map<String, Integer> fieldIds) throws SinkException {
    if (TableUtil.formatVersion(table) < 2) {
      throw createRejection(table, "has format version 1; set its format-version property to 2");
    }
    if (table.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw createRejection(table, "is encrypted, which this sink does not support");
    }
    if (!LocalFileIo.syncsLocalFiles(table)) {
      throw createRejection(
          table, "is in a local directory, which its io-impl does not sync; remove that property");
    }
    Set<Integer> filledFieldIds = new HashSet<>();
    for (Column column : columns) {
      Integer fieldId = fieldIds.get(column.name());
      Types.NestedField field = fieldId == null ? null : table.schema().findField(fieldId);
      if (field != null) {
        Optional<String> conflict = findTypeConflict(field, column);
        if (conflict.isPresent()) {
          throw createRejection(table, conflict.get());
        }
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

  /** Describes why {@code field} cannot hold the values of {@code column}. */
  static Optional<String> findTypeConflict(Types.NestedField field, Column column) {
    Type type = getType(column.type());
    return canHoldValues(field.type(), type)
        ? Optional.empty()
        : Optional.of(
            "has column %s of type %s; expected %s; rename or drop it, and the sink adds its own"
                .formatted(field.name(), field.type(), type));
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

  private static org.apache.iceberg.Schema convertSchema(Schema schema) {
    List<Types.NestedField> fields = new ArrayList<>();
    Stream.concat(schema.columns().stream(), Stream.of(EPOCH, VNODE, SEQUENCE))
        .forEach(
            column ->
                fields.add(
                    Types.NestedField.optional(
                        fields.size() + 1, column.name(), getType(column.type()))));
    return new org.apache.iceberg.Schema(fields);
  }

  private static Table createTable(
      Catalog catalog, IcebergOptions options, org.apache.iceberg.Schema schema) {
    return catalog
        .buildTable(options.table(), schema)
        .withPartitionSpec(PartitionTerms.buildSpec(options.partitionTerms(), schema))
        .withProperties(TableOwner.createOwner(options).getProperties())
        .withProperty(TableProperties.FORMAT_VERSION, "2")
        .withProperty(MetadataCleaner.RETENTION_KEY, "0")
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
