package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class KeyEncodingsTest {
  @Test
  void matchesOnlyTheCanonicalTextOfAUuid() {
    Random random = new Random(1);
    RowBatch rows = new RowBatch(new Schema(List.of(new Column("id", ColumnType.UUID)), List.of()));
    for (int row = 0; row < 2000; row++) {
      UUID id = new UUID(random.nextLong(), random.nextLong());
      rows.beginRow().setUuid(0, id).endRow(Operation.INSERT, 0);
      byte[] text = (" " + id).getBytes(US_ASCII);
      assertThat(KeyEncodings.matchPlainText(rows.getColumn(0), row, text, 1, text.length)).isOne();

      text[1 + random.nextInt(text.length - 1)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      assertThat(KeyEncodings.matchPlainText(rows.getColumn(0), row, text, 1, text.length))
          .isZero();
    }
  }
}
