package io.epochlog.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "int64;int64",
        "UUID;uuid",
        "Decimal( 12, 2 );decimal(12,2)",
        "decimal(5);decimal(5,0)"
      })
  void parsesTypeNamesAsUsersTypeThem(String text, String expected) {
    assertThat(ColumnType.parse(text)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "varchar;expected one of boolean",
        "decimal;decimal(p,s)",
        "decimal(39,2);1 to 38",
        "decimal(2,3);scale"
      })
  void rejectsInvalidTypes(String text, String expectedMessage) {
    assertThatThrownBy(() -> ColumnType.parse(text)).hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsDuplicateColumnsAndUnknownKeys() {
    Column column = new Column("a", ColumnType.INT8);
    assertThatThrownBy(() -> new Schema(List.of(column, column), List.of()))
        .hasMessageContaining("duplicate column name \"a\"");
    assertThatThrownBy(() -> new Schema(List.of(column), List.of("b")))
        .hasMessageContaining("key column \"b\"");
  }
}
