package io.epochlog.connector.iceberg;

import static io.epochlog.connector.iceberg.TableFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests what a sink takes over from an earlier sink of its job in the same table. */
class ReplacementTest {
  private static final Schema PAYMENT_SCHEMA = TableFixture.createSchema("payer", "payee");

  @TempDir Path directory;
  @AutoClose private TableFixture fixture;

  @BeforeEach
  void createCatalog() {
    fixture = new TableFixture(directory);
  }

  @ParameterizedTest
  @EnumSource(names = {"INHERITED", "REPLACED", "REMOVED"})
  void keepsWritingTheColumnsThatHaveExchangedTheirNames(ReplacementKind kind) throws Exception {
    SinkDriver former = fixture.openDriver(PAYMENT_SCHEMA);
    former.addRow(0, 1, "payer", "payee").commitRows();
    fixture.loadTable().updateSchema().renameColumn("payer", "temporary").commit();
    fixture.loadTable().updateSchema().renameColumn("payee", "payer").commit();
    fixture.loadTable().updateSchema().renameColumn("temporary", "payee").commit();
    former.addRow(0, 2, "payer", "payee").commitRows();

    try (SinkDriver successor = openSuccessor(PAYMENT_SCHEMA, kind)) {
      successor.addRow(0, 3, "payer", "payee").commitRows();
    }

    assertThat(fixture.readColumn("payee")).containsExactly("payer", "payer", "payer");
  }

  @Test
  void writesARenamedColumnUnderItsNewName() throws Exception {
    fixture.openDriver(SCHEMA).addRow(0, 1, "a").commitRows();
    fixture.loadTable().updateSchema().renameColumn("name", "title").commit();

    try (SinkDriver successor =
        openSuccessor(TableFixture.createSchema("title"), ReplacementKind.REPLACED)) {
      successor.addRow(0, 2, "b").commitRows();
    }

    assertThat(fixture.readColumn("title")).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void reportsTheMissingRowsOfAReplacedSinkUntilTheirGapIsCommitted() throws Exception {
    SinkDriver former = fixture.openDriver(SCHEMA);
    former.addRow(0, 1, "a").commitRows();
    long firstId = fixture.loadTable().currentSnapshot().snapshotId();
    former.addRow(0, 2, "b").addRow(0, 3, "c").commitRows();
    long lastId = fixture.loadTable().currentSnapshot().snapshotId();
    try (SinkDriver successor = openSuccessor(SCHEMA, ReplacementKind.REPLACED)) {
      CoordinatedConnection table = (CoordinatedConnection) successor.getConnection();
      successor.addRow(0, 4, "d").commitRows();

      fixture.loadTable().manageSnapshots().rollbackTo(lastId).commit();
      assertThat(table.readProgress()).isEqualTo(TableProgress.NONE);

      fixture.loadTable().manageSnapshots().rollbackTo(firstId).commit();
      TableProgress behind = table.readProgress();
      assertThat(behind.rowCount()).isEqualTo(-2);

      TableProgress start = new TableProgress(new Epoch(2), 0);
      table.commitStagedRows(behind, start, List.of());
      assertThat(table.readProgress()).isEqualTo(start);
    }
  }

  private SinkDriver openSuccessor(Schema schema, ReplacementKind kind) throws SinkException {
    SinkClaim claim =
        new SinkClaim(
            new SinkId(new UUID(1, 1)),
            new Generation(1),
            0,
            new VnodeRange(0, 4),
            List.of(new PredecessorSink(fixture.getSinkId(), fixture.getOptions(), kind)));
    SinkDriver successor = new SinkDriver(fixture.createSink(schema), schema, claim);
    successor.claimVnodes();
    return successor;
  }
}
