package io.epochlog.connector.iceberg;

import io.epochlog.core.schema.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Maps the names of a job's columns to the ids of a table's fields. A column is matched by name
 * once, and then stays with its field through renames.
 */
final class FieldIds {
  private FieldIds() {}

  /** Returns a mutable copy of the latest mapping in the table's properties. */
  static Map<String, Integer> readStored(TableMetadata metadata, PropertyKeys keys) {
    if (!metadata.properties().containsKey(keys.fieldIds())) {
      return new TreeMap<>();
    }
    return Stream.concat(Stream.of(keys.fieldIds()), streamCopyKeys(metadata, keys))
        .map(key -> parseJson(metadata.property(key, "{}")))
        .max(Comparator.comparingLong(FieldIds::sumIds))
        .orElseThrow();
  }

  /**
   * A REST catalog applies a change of properties unconditionally, so a late request can overwrite
   * a later mapping. It leaves that mapping's copy, whose key has the sum of the ids. That sum
   * rises with each added column.
   */
  static void storeMapping(
      UpdateProperties update,
      TableMetadata base,
      PropertyKeys keys,
      Map<String, Integer> fieldIds) {
    String json = JsonUtil.mapper().valueToTree(fieldIds).toString();
    String copyKey = keys.fieldIdsCopyPrefix() + sumIds(fieldIds);
    streamCopyKeys(base, keys).filter(key -> !key.equals(copyKey)).forEach(update::remove);
    update.set(keys.fieldIds(), json).set(copyKey, json);
  }

  private static Stream<String> streamCopyKeys(TableMetadata metadata, PropertyKeys keys) {
    return metadata.properties().keySet().stream()
        .filter(key -> key.startsWith(keys.fieldIdsCopyPrefix()));
  }

  private static Map<String, Integer> parseJson(String text) {
    Map<String, Integer> fieldIds = new TreeMap<>();
    JsonUtil.parse(text, json -> json.properties())
        .forEach(entry -> fieldIds.put(entry.getKey(), entry.getValue().intValue()));
    return fieldIds;
  }

  private static long sumIds(Map<String, Integer> fieldIds) {
    return fieldIds.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the stored mapping without dropped fields, and with new matches by name. */
  static Map<String, Integer> matchColumns(
      TableMetadata metadata, PropertyKeys keys, List<Column> columns) {
    Map<String, Integer> fieldIds =
        metadata.properties().containsKey(keys.fieldIds())
            ? readStored(metadata, keys)
            : readInherited(metadata, keys);
    Types.StructType current = metadata.schema().asStruct();
    // A copy of a table assigns its own field ids.
    fieldIds.values().removeIf(id -> keys.areCopiedInto(metadata) || current.field(id) == null);
    for (Schema schema : listCandidateSchemas(metadata, keys)) {
      List<Types.NestedField> fields =
          schema.columns().stream()
              .filter(field -> current.field(field.fieldId()) != null)
              .toList();
      addMatches(fieldIds, columns, fields, String::equals);
      addMatches(fieldIds, columns, fields, String::equalsIgnoreCase);
    }
    return fieldIds;
  }

  /**
   * Returns the mapping of the job's last sink of this table, for the columns that are unchanged.
   */
  private static Map<String, Integer> readInherited(TableMetadata metadata, PropertyKeys keys) {
    for (EarlierSink earlier : keys.earlierSinks()) {
      Map<String, Integer> fieldIds = readStored(metadata, earlier.keys());
      if (!fieldIds.isEmpty() && !earlier.keys().areCopiedInto(metadata)) {
        fieldIds
            .keySet()
            .removeIf(
                name ->
                    !earlier.sameColumnNames().contains(name)
                        && !TableSchemas.isMetadataColumn(name));
        return fieldIds;
      }
    }
    return new TreeMap<>();
  }

  private static void addMatches(
      Map<String, Integer> fieldIds,
      List<Column> columns,
      List<Types.NestedField> fields,
      BiPredicate<String, String> nameMatcher) {
    Set<Integer> usedIds = new HashSet<>(fieldIds.values());
    for (Column column : columns) {
      if (fieldIds.containsKey(column.name())) {
        continue;
      }
      for (Types.NestedField field : fields) {
        if (nameMatcher.test(column.name(), field.name()) && usedIds.add(field.fieldId())) {
          fieldIds.put(column.name(), field.fieldId());
          break;
        }
      }
    }
  }

  /**
   * A sink that has used the table without storing a mapping may have missed renames. Its names are
   * those of its last snapshot's schema or, after an expiry, of the latest schema that has them.
   */
  private static List<Schema> listCandidateSchemas(TableMetadata metadata, PropertyKeys keys) {
    List<Schema> schemas = new ArrayList<>(List.of(metadata.schema()));
    if (metadata.properties().containsKey(keys.fieldIds())
        || !metadata.properties().containsKey(keys.tableUuid())) {
      return schemas;
    }
    for (Snapshot snapshot : metadata.snapshots().reversed()) {
      if (snapshot.summary() != null
          && snapshot.summary().containsKey(keys.progress())
          && metadata.schemasById().containsKey(snapshot.schemaId())) {
        schemas.addFirst(metadata.schemasById().get(snapshot.schemaId()));
        break;
      }
    }
    schemas.addAll(metadata.schemas().reversed());
    return schemas;
  }
}
