package io.epochlog.connector.flink;

import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Digests of records that are equal in every JVM, by which a restore recognizes a changed class.
 */
record RecordDigests<T>(Schema schema, RowMapper<T> mapper, String typeDescription) {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Covers the operation and the first {@code columnCount} columns of each record's row. */
  long computeRowDigest(List<T> records, int columnCount) {
    RowBatch rows = new RowBatch(schema);
    Object[] values = new Object[columnCount];
    long digest = 0;
    for (T record : records) {
      rows.clear();
      RowBuilder row = rows.beginRow();
      mapper.setColumns(record, row);
      row.endRow(mapper.getOperation(record), 0);
      Arrays.setAll(values, index -> rows.getColumn(index).getObject(0));
      digest = (digest + rows.getOperationCodes()[0]) * MULTIPLIER + Arrays.deepHashCode(values);
    }
    return digest;
  }

  /**
   * Covers what Flink does not compare: the field names of a Row, and the fields of a Kryo class.
   */
  int computeClassDigest(List<T> records) {
    Set<String> fields = new TreeSet<>();
    for (Class<?> recordClass : records.stream().map(Object::getClass).distinct().toList()) {
      for (Class<?> type = recordClass; type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())) {
            fields.add(field.getName() + " " + field.getType().getName());
          }
        }
      }
    }
    return 31 * fields.hashCode() + typeDescription.hashCode();
  }
}
