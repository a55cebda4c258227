package io.epochlog.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourcePollTest {
  @Test
  void boundsTheHeapOfRowsWithManyNullStrings() {
    List<Column> columns =
        IntStream.range(0, 1501)
            .mapToObj(
                index -> new Column("c" + index, index == 0 ? ColumnType.INT64 : ColumnType.STRING))
            .toList();
    RowBatch rows = new RowBatch(new Schema(columns, List.of()));
    ScriptedSource source = new ScriptedSource();
    source.rowsPerSplit = Long.MAX_VALUE;
    SourcePoll poll =
        new SourcePoll(
            new ActorWriter.PendingRows(rows, 1 << 20),
            null,
            List.of(new Split("split", new VnodeRange(0, 1), ByteString.EMPTY)));

    poll.readSource(source, 16_384, /* singleCall= */ false, () -> {});

    assertThat(rows.getAllocatedBytes()).isBetween(1L << 20, 4L << 20);
  }
}
