package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.row.Operation;
import java.io.Serializable;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowKindsTest {
  private final RowMapper<Object> mapper = (record, row) -> row.setLong(0, 1);

  @ParameterizedTest
  @EnumSource
  void defaultOperationIsTheRecordsKind(RowKind kind) {
    Operation expected = Operation.valueOf(kind.name());

    assertThat(mapper.getOperation(Row.ofKind(kind, 1L))).isEqualTo(expected);
    assertThat(mapper.getOperation(GenericRowData.ofKind(kind, 1L))).isEqualTo(expected);
  }

  @Test
  void tupleIsAnInsertUnlessAFieldHasAnotherKind() {
    assertThat(mapper.getOperation(Tuple2.of(null, Row.of(1L)))).isEqualTo(Operation.INSERT);

    assertThatThrownBy(() -> mapper.getOperation(Tuple2.of(false, Row.ofKind(RowKind.DELETE, 1L))))
        .rootCause()
        .hasMessageContainingAll("f1", "DELETE", "getOperation");
  }

  @ParameterizedTest
  @ValueSource(
      classes = {Row.class, RowData.class, GenericRowData.class, Object.class, Serializable.class})
  void subtypesAndSupertypesOfRowsMayHaveAKind(Class<?> type) {
    assertThat(RowKinds.mayHaveKind(Types.GENERIC(type))).isTrue();
  }

  @Test
  void scalarHasNoKind() {
    assertThat(RowKinds.mayHaveKind(Types.LONG)).isFalse();
    assertThat(mapper.getOperation(1L)).isEqualTo(Operation.INSERT);
  }
}
