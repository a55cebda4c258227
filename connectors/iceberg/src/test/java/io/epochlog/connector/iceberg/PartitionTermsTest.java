package io.epochlog.connector.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.InvalidOptionException;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionTermsTest {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(1, "id", Types.LongType.get()),
          Types.NestedField.optional(2, "time", Types.TimestampType.withZone()),
          Types.NestedField.optional(3, "time_hour", Types.StringType.get()));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ID | id=identity",
        "Days( time ), id | time_day=day id=identity",
        "year(time) | time_year=year",
        "month(time) | time_month=month",
        "hour(time) | time_hour_=hour",
        "bucket(16, id), day(time) | id_bucket=bucket[16] time_day=day",
        "truncate(id, 10) | id_trunc=truncate[10]"
      })
  void buildsFieldsFromScalarOrList(String text, String expectedFields) {
    for (List<String> terms : List.of(List.of(text), Splitter.on(',').splitToList(text))) {
      assertThat(PartitionTerms.buildSpec(terms, SCHEMA).fields())
          .map(field -> field.name() + "=" + field.transform())
          .containsExactlyElementsOf(Splitter.on(' ').split(expectedFields));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tmie",
        "day(id)",
        "week(time)",
        "bucket(id)",
        "bucket(0, id)",
        "id, id",
        "day(time"
      })
  void refusesInvalidTerm(String text) {
    assertThatThrownBy(() -> PartitionTerms.buildSpec(List.of(text), SCHEMA))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageStartingWith("partition_by: ");
  }
}
