package io.epochlog.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.generator.GeneratorOptions;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes faulty deliveries through real sinks, and expects the checkers to notice. */
@ParameterizedClass
@ValueSource(strings = {"digest", "sqlite", "postgres"})
@Tag("server")
class CheckerTest {
  private static final int ROW_COUNT = 6;
  private static PostgresServer postgres;

  @Parameter private String sinkType;
  @TempDir private Path directory;

  /** The sequences that vnode 1 receives. */
  enum Fault {
    LOST(0, 1, 2, 4, 5),
    LOST_LAST(0, 1, 2, 3, 4),
    DOUBLED(0, 1, 2, 2, 3, 4, 5),
    DOUBLED_AND_LOST(0, 1, 2, 2, 4, 5),
    REORDERED(0, 1, 3, 2, 4, 5),
    SURPLUS(0, 1, 2, 3, 4, 5, 6),
    ALTERED(0, 1, 2, 3, 4, 5);

    @SuppressWarnings("ImmutableEnumChecker") // It is never modified.
    final int[] sequences;

    Fault(int... sequences) {
      this.sequences = sequences;
    }
  }

  @BeforeAll
  static void startPostgres() throws IOException {
    postgres = PostgresServer.startNew();
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @ParameterizedTest
  @EnumSource(
      value = RowShape.class,
      names = {"CARD_EVENT", "JSON_EVENT", "INCOMPRESSIBLE", "TINY"})
  void acceptsCorrectOutput(RowShape shape) throws Exception {
    CheckResult result = deliverAndCheck(shape, new int[] {0, 1, 2, 3, 4, 5}, _ -> {});

    assertThat(result).isEqualTo(new CheckResult(2 * ROW_COUNT, List.of()));
  }

  @ParameterizedTest
  @EnumSource
  void reportsFault(Fault fault) throws Exception {
    Consumer<RowBatch> alterRow =
        row -> {
          if (fault == Fault.ALTERED && row.getSequence(0) == 3) {
            row.getColumn(row.getSchema().findColumnIndex("amount_cents")).getLongVector(0)[0]++;
          }
        };

    CheckResult result = deliverAndCheck(RowShape.CARD_EVENT, fault.sequences, alterRow);

    assertThat(result.problems()).isNotEmpty().allMatch(problem -> problem.startsWith("vnode 1:"));
  }

  private CheckResult deliverAndCheck(RowShape shape, int[] sequences, Consumer<RowBatch> alterRow)
      throws Exception {
    RowGenerator generator = new RowGenerator(GeneratorOptions.createUnlimited(1, shape), 2);
    String table = "rows_" + UUID.randomUUID().toString().replace("-", "");
    SinkDatabase database =
        sinkType.equals("postgres")
            ? new SinkDatabase(List.of(postgres.getUrl()), PostgresServer.USER, null)
            : SinkDatabase.createSqlite(directory.resolve("sink.db"));
    ConnectorOptions options =
        ConnectorOptions.create(sinkType, directory)
            .withOption("url", database.urls().getFirst())
            .withOption("user", PostgresServer.USER)
            .withOption("table", table);
    SinkClaim claim =
        new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, new VnodeRange(0, 2));
    try (SinkConnection sink =
        ConnectorRegistry.load()
            .getSinkFactory(sinkType)
            .createSink(options, generator.getSchema())
            .createConnection(claim)) {
      sink.claimVnodes(List.of(createProgress(0, 0), createProgress(1, 0)));
      RowBatch rows = new RowBatch(generator.getSchema());
      generator.appendRows(rows, 0, 0, ROW_COUNT);
      rows.setEpoch(new Epoch(1));
      sink.writeRows(rows);
      sink.commitRows(List.of(new ProgressUpdate(0, createProgress(0, ROW_COUNT))));
      for (int index = 0; index < sequences.length; index++) {
        rows.clear();
        rows.setEpoch(new Epoch(1));
        generator.appendRows(rows, 1, sequences[index], 1);
        alterRow.accept(rows);
        sink.writeRows(rows);
        sink.commitRows(List.of(new ProgressUpdate(index, createProgress(1, index + 1))));
      }
    }
    long[] expectedRowCounts = {ROW_COUNT, ROW_COUNT};
    return sinkType.equals("digest")
        ? DigestChecker.checkTable(database, table, generator, expectedRowCounts)
        : TableChecker.checkTable(
            database, table, database.getInsertionOrder(), generator, expectedRowCounts);
  }

  private static VnodeProgress createProgress(int vnode, long nextSequence) {
    return new VnodeProgress(vnode, new Epoch(nextSequence), nextSequence);
  }
}
