package io.epochlog.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHasherTest {
  private static final VnodeRange VNODES = new VnodeRange(100, 30_100);

  private static RowBatch createBatch(String... key) {
    return new RowBatch(
        new Schema(
            List.of(
                new Column("number", ColumnType.INT64),
                new Column("text", ColumnType.STRING),
                new Column("score", ColumnType.FLOAT64)),
            List.of(key)));
  }

  /** The expected vnodes come from a separate implementation of the documented function. */
  @ParameterizedTest
  @CsvSource({"'',0,19673", "'card-0042',-1,7160", "'12345678',7,19686", "'é',1099511627776,10921"})
  void matchesTheDocumentedFunction(String text, long number, int expectedVnode) {
    RowBatch rows = createBatch("text", "number");
    rows.beginRow()
        .setLong(0, number)
        .setString(1, text)
        .setDouble(2, 1)
        .endRow(Operation.INSERT, VNODES);

    assertThat(rows.getVnode(0)).isEqualTo(expectedVnode);
  }

  @Test
  void spreadsConsecutiveKeysEvenly() {
    RowBatch rows = createBatch("number");
    int[] rowCounts = new int[7];
    for (int row = 0; row < 70_000; row++) {
      rows.beginRow().setLong(0, row).endRow(Operation.INSERT, new VnodeRange(0, 7));
      rowCounts[rows.getVnode(row)]++;
    }

    for (int rowCount : rowCounts) {
      assertThat(rowCount).isBetween(9_500, 10_500);
    }
  }

  @Test
  void hashesNegativeZeroAsZero() {
    RowBatch rows = createBatch("score");
    rows.beginRow().setDouble(2, 0.0).endRow(Operation.INSERT, VNODES);
    rows.beginRow().setDouble(2, -0.0).endRow(Operation.INSERT, VNODES);

    assertThat(rows.getVnode(1)).isEqualTo(rows.getVnode(0));
  }
}
