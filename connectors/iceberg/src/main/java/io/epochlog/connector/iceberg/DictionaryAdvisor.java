package io.epochlog.connector.iceberg;

import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;

/**
 * Remembers the columns of one sink task whose dictionaries saved nothing. Parquet tries a
 * dictionary anew in each row group, which is half the CPU time of a small file.
 */
public final class DictionaryAdvisor {
  /** One file in this many tries every dictionary, so that a change in the data is noticed. */
  private static final int TRIAL_INTERVAL_FILE_COUNT = 16;

  /** In a smaller file, even a useful dictionary takes much space for each row. */
  private static final int MIN_TRIAL_ROW_COUNT = 10_000;

  private Set<Integer> plainFieldIds = Set.of();
  private int filesSinceTrial;

  /** Returns the Parquet properties of the next file. */
  public Map<String, String> getProperties(Schema schema) {
    return schema.columns().stream()
        .filter(field -> plainFieldIds.contains(field.fieldId()))
        .collect(
            Collectors.toMap(
                field -> TableProperties.PARQUET_DICT_ENCODING_ENABLED_COLUMN_PREFIX + field.name(),
                _ -> "false"));
  }

  /** Learns from a closed file. */
  public void recordFile(Schema schema, DataFile file) {
    if (!plainFieldIds.isEmpty()) {
      if (++filesSinceTrial == TRIAL_INTERVAL_FILE_COUNT - 1) {
        plainFieldIds = Set.of();
      }
    } else if (file.recordCount() >= MIN_TRIAL_ROW_COUNT && file.columnSizes() != null) {
      filesSinceTrial = 0;
      plainFieldIds =
          schema.columns().stream()
              .filter(field -> isIncompressible(field, file))
              .map(Types.NestedField::fieldId)
              .collect(Collectors.toUnmodifiableSet());
    }
  }

  /** Half of the narrowest value is 16 bits, and the default dictionary's indexes have 14. */
  private static boolean isIncompressible(Types.NestedField field, DataFile file) {
    int valueBytes =
        switch (field.type().typeId()) {
          case INTEGER, DATE, FLOAT -> Integer.BYTES;
          case LONG, TIMESTAMP, DOUBLE -> Long.BYTES;
          case UUID -> 2 * Long.BYTES;
          default -> 0;
        };
    return valueBytes > 0
        && file.columnSizes().getOrDefault(field.fieldId(), 0L)
            > file.recordCount() * valueBytes / 2;
  }
}
