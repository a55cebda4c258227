package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.worker.combine.ChangeMerger;
import io.epochlog.worker.combine.ChangeReader;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.KeyedRows;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Delivers random changelogs into two equal tables, one row at a time and combined, and compares
 * the tables after each commit. {@code -Dcombining.seeds=N} runs N changelogs for each case.
 */
class CombiningEquivalenceIT {
  private static final VnodeRange VNODES = new VnodeRange(0, 2);
  private static final int KEY_COUNT = 12;
  private static final int ROW_COUNT = 400;
  private static final String NUMERIC_COLUMNS =
      "tiny int8;large int64;price decimal(9,2);wide decimal(38,3);single float32;ratio float64";
  private static final String ALL_COLUMNS =
      NUMERIC_COLUMNS + ";note string;raw bytes;token uuid;seen timestamp;flag boolean";

  @AutoClose private static PostgresServer postgres;

  @TempDir Path directory;

  @BeforeAll
  static void startServer() throws Exception {
    postgres = PostgresServer.startNew();
    postgres.executeSql("CREATE EXTENSION citext");
  }

  /**
   * The mode, the key's type (citext is a string that ignores case), and the version's type if any.
   */
  static Stream<Arguments> listCases() {
    return Stream.of(
            "increment,int64,",
            "increment,citext,",
            "increment,decimal(30;0),",
            "upsert,uuid,",
            "upsert,citext,",
            "upsert,string,int64",
            "upsert,float64,decimal(30;0)",
            "upsert,int64,float64")
        .map(
            text ->
                Splitter.on(',').splitToStream(text).map(part -> part.replace(';', ',')).toList())
        .flatMap(
            parts ->
                Stream.of("postgres", "sqlite")
                    .flatMap(
                        type ->
                            IntStream.rangeClosed(1, Integer.getInteger("combining.seeds", 1))
                                .mapToObj(
                                    seed ->
                                        Arguments.of(
                                            type,
                                            parts.get(0),
                                            parts.get(1),
                                            parts.get(2),
                                            seed))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void givesTheTableOfRowByRowDelivery(
      String type, String mode, String keyType, String versionType, int seed) throws Exception {
    compareTables(type, mode, keyType, versionType, seed, /* usesRuns= */ false);
    compareTables(type, mode, keyType, versionType, seed, /* usesRuns= */ true);
  }

  private void compareTables(
      String type, String mode, String keyType, String versionType, int seed, boolean usesRuns)
      throws Exception {
    SinkDatabase database =
        type.equals("sqlite")
            ? SinkDatabase.createSqlite(directory.resolve("events.db"))
            : new SinkDatabase(List.of(postgres.getUrl()), PostgresServer.USER, null);
    // Increments of inexact keys are combined only if all columns are summed.
    String valueColumns =
        mode.equals("increment") && keyType.equals("citext") ? NUMERIC_COLUMNS : ALL_COLUMNS;
    Schema schema =
        createSchema(
            keyType.replace("citext", "string"),
            versionType.isEmpty() ? "int32" : versionType,
            valueColumns);
    ConnectorOptions options =
        ConnectorOptions.create(type, directory)
            .withOption("url", database.urls().getFirst())
            .withOption("user", PostgresServer.USER)
            .withOption("mode", mode)
            .withOption("buffer_size", "0");
    options = versionType.isEmpty() ? options : options.withOption("version_column", "version");
    Random random = new Random(Objects.hash(mode, keyType, versionType, seed));
    Sink rowSink = createTable(database, options, schema, "by_row", keyType);
    CombiningSink combiningSink =
        new CombiningSink(createTable(database, options, schema, "combined", keyType), schema);
    try (SinkDriver byRow = openDriver(rowSink, schema);
        SinkDriver combined = openDriver(combiningSink, schema)) {
      Changelog changelog = new Changelog(schema, keyType.equals("citext"), random);
      for (int index = 1; index <= ROW_COUNT; index++) {
        changelog.addRow(List.of(byRow, combined));
        byRow.writeRows();
        if (index == ROW_COUNT || random.nextInt(70) == 0) {
          byRow.commitRows();
          combined.commitRows();
          assertThat(readTable(database, "combined")).isEqualTo(readTable(database, "by_row"));
          // Only a delete resets this column.
          database.executeSql("UPDATE by_row SET extra = 1");
          database.executeSql("UPDATE combined SET extra = 1");
        } else if (random.nextInt(15) == 0) {
          combined.startNextEpoch();
          if (usesRuns) {
            // The runs of a vnode count as committed one after the other.
            byRow.commitRows();
            combiningSink.storeRun();
          } else {
            byRow.startNextEpoch();
          }
        }
      }
    }
    assertThat(combiningSink.changeCount).isBetween(1, ROW_COUNT * 3 / 4);
  }

  private static Schema createSchema(String keyType, String versionType, String valueColumns) {
    return new Schema(
        Splitter.on(';')
            .withKeyValueSeparator(' ')
            .split("part int16;id %s;version %s;%s".formatted(keyType, versionType, valueColumns))
            .entrySet()
            .stream()
            .map(entry -> new Column(entry.getKey(), ColumnType.parse(entry.getValue())))
            .toList(),
        List.of("id", "part"));
  }

  private static Sink createTable(
      SinkDatabase database, ConnectorOptions options, Schema schema, String table, String keyType)
      throws SQLException {
    boolean isSqlite = options.getType().equals("sqlite");
    String caseInsensitiveType = isSqlite ? "text COLLATE NOCASE" : "citext";
    database.executeSql("DROP TABLE IF EXISTS " + table);
    database.executeSql(
        """
        CREATE TABLE %1$s (part integer, id %2$s, version %3$s, tiny integer, large %3$s, price %3$s,
          wide %3$s, single %3$s, ratio %3$s, note text, raw bytea, token text, seen text, flag boolean,
          _epoch bigint, _vnode integer, _seq bigint, _op text, extra integer, PRIMARY KEY (id, part))
        """
            .formatted(
                table,
                keyType.equals("citext") ? caseInsensitiveType : "text",
                isSqlite ? "text" : "numeric"));
    return ConnectorRegistry.load()
        .getSinkFactory(options.getType())
        .createSink(options.withOption("table", table), schema);
  }

  private static SinkDriver openDriver(Sink sink, Schema schema) throws SinkException {
    SinkDriver driver =
        new SinkDriver(
            sink,
            schema,
            new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES));
    driver.claimVnodes();
    return driver;
  }

  /** Trailing zeros of a fraction are left out, since they do not change a sum. */
  private static List<String> readTable(SinkDatabase database, String table) throws SQLException {
    try (Connection connection = database.openConnection(database.urls().getFirst())) {
      return Statements.queryRows(
          connection,
          "SELECT * FROM " + table + " ORDER BY lower(id), part",
          row -> {
            StringJoiner values = new StringJoiner("|");
            for (int index = 1; index <= row.getMetaData().getColumnCount(); index++) {
              String text =
                  row.getObject(index) instanceof byte[] bytes
                      ? Arrays.toString(bytes)
                      : row.getString(index);
              values.add(
                  Ascii.toLowerCase(String.valueOf(text))
                      .replaceFirst("(\\.\\d*?)0+$", "$1")
                      .replaceFirst("\\.$", ""));
            }
            return values.toString();
          });
    }
  }

  /**
   * Rows of few keys, with every operation, nulls, and numbers from the whole range of their types.
   */
  private static final class Changelog {
    private final Schema schema;
    private final boolean variesCase;
    private final Random random;
    private final Set<Integer> keysInUpdate = new HashSet<>();
    private int rowCount;

    Changelog(Schema schema, boolean variesCase, Random random) {
      this.schema = schema;
      this.variesCase = variesCase;
      this.random = random;
    }

    void addRow(List<SinkDriver> drivers) {
      int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
      Operation usual = keysInUpdate.remove(key) ? Operation.UPDATE_AFTER : Operation.INSERT;
      Operation operation = random.nextBoolean() ? Operation.fromCode(random.nextInt(4)) : usual;
      if (operation == Operation.UPDATE_BEFORE) {
        keysInUpdate.add(key);
      }
      @Nullable Object[] values = new @Nullable Object[schema.getColumnCount()];
      values[0] = key % 2;
      values[1] = convertNumber(schema.getColumn(1).type(), key / 2);
      boolean lacksVersion = operation == Operation.DELETE && random.nextInt(4) == 0;
      values[2] =
          lacksVersion
              ? null
              : convertNumber(schema.getColumn(2).type(), rowCount++ / 8 + random.nextInt(6) - 20);
      for (int index = 3; index < values.length; index++) {
        values[index] = random.nextInt(3) == 0 ? null : drawValue(schema.getColumn(index).type());
      }
      drivers.forEach(driver -> driver.addChange(operation, key % 3 % 2, values));
    }

    private Object convertNumber(ColumnType type, int number) {
      return switch (type.kind()) {
        case STRING -> (variesCase && random.nextBoolean() ? "KEY." : "key.").repeat(number);
        case UUID -> new UUID(number / 2, number % 2);
        case FLOAT64 -> number / 4.0;
        case DECIMAL -> new BigDecimal(BigInteger.valueOf(number).shiftLeft(62));
        default -> number;
      };
    }

    private Object drawValue(ColumnType type) {
      long integer =
          random.nextInt(8) == 0 ? Long.MIN_VALUE : random.nextLong() >> (20 * random.nextInt(4));
      return switch (type.kind()) {
        case INT8 -> (byte) integer;
        case DECIMAL ->
            type.getLongVectorCount() == 1
                ? BigDecimal.valueOf(integer % 1_000_000_000, type.scale())
                : new BigDecimal(
                    BigInteger.valueOf(integer).shiftLeft(40 * random.nextInt(2)), type.scale());
        case FLOAT32 -> (float) (random.nextGaussian() * Math.pow(10, random.nextInt(-6, 6)));
        case FLOAT64 -> random.nextGaussian() * Math.pow(10, random.nextInt(-20, 14));
        case STRING -> "é".repeat(random.nextInt(4));
        case BYTES -> BigInteger.valueOf(integer).toByteArray();
        case UUID -> new UUID(integer, random.nextLong());
        case TIMESTAMP -> Instant.ofEpochMilli(integer % 4_000_000_000_000L);
        case BOOLEAN -> random.nextBoolean();
        default -> integer;
      };
    }
  }

  /** Combines all rows of a transaction, and passes the changes on in small batches. */
  private static final class CombiningSink implements Sink {
    private final Sink target;
    private final TableDefinition definition;
    private final Map<Integer, ChangeTable> tablesByVnode = new TreeMap<>();
    private final RunCodec codec;
    private final ListMultimap<Integer, ChangeMerger.Input> runsByVnode =
        LinkedListMultimap.create();
    private int changeCount;

    CombiningSink(Sink target, Schema schema) {
      this.target = target;
      definition = new TableDefinition(schema, target.getCombiningRule().orElseThrow());
      codec = new RunCodec(new LogId(UUID.randomUUID()), schema, () -> null);
    }

    /** Replaces the tables with their changes after an encoding and a decoding. */
    void storeRun() {
      tablesByVnode.forEach(
          (vnode, table) -> {
            RunCodec.BlockPosition position = new RunCodec.BlockPosition(1, vnode, 0);
            ChangeReader reader = ChangeReader.readByHash(definition, table);
            Supplier<@Nullable ChangeBatch> poller =
                () -> {
                  ChangeBatch changes = reader.readChanges(3, Long.MAX_VALUE);
                  ByteBuffer frame =
                      codec.encodeChanges(changes, position, 1 << 20).getFirst().frame();
                  return codec.decodeChanges(frame, 0, position);
                };
            runsByVnode.put(vnode, new ChangeMerger.Input(reader::hasChanges, poller));
          });
      tablesByVnode.clear();
    }

    private void mergeRuns() {
      storeRun();
      for (int vnode : List.copyOf(runsByVnode.keySet())) {
        ChangeMerger merger = new ChangeMerger(definition, vnode, 0, runsByVnode.removeAll(vnode));
        while (!merger.isFinished()) {
          assertThat(merger.mergeChanges()).isTrue();
        }
        ChangeTable window = merger.createTable();
        window.addChanges(merger.takeTable(), 0, Long.MAX_VALUE);
        tablesByVnode.put(vnode, window);
      }
    }

    @Override
    public int getMaxConnections() {
      return 1;
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      SinkConnection connection = target.createConnection(claim);
      return new SinkConnection() {
        @Override
        public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial) throws SinkException {
          return connection.claimVnodes(initial);
        }

        @Override
        public void writeRows(RowBatch rows) {
          new KeyedRows(definition)
              .addRows(
                  new KeyedRows.LogRows(rows, 0, rows.getRowCount()),
                  rows,
                  row ->
                      tablesByVnode.computeIfAbsent(
                          rows.getVnode(row), _ -> new ChangeTable(definition, rows, row)));
        }

        @Override
        public void commitRows(List<ProgressUpdate> updates) throws SinkException {
          if (!runsByVnode.isEmpty()) {
            mergeRuns();
          }
          ChangeReader reader = new ChangeReader(definition, List.copyOf(tablesByVnode.values()));
          tablesByVnode.clear();
          while (reader.hasChanges()) {
            ChangeBatch changes = reader.readChanges(5, Long.MAX_VALUE);
            changeCount += changes.getRows().getRowCount();
            assertThat(connection.writeChanges(changes)).isTrue();
          }
          connection.commitRows(updates);
        }

        @Override
        public void abort() {
          connection.abort();
        }

        @Override
        public void close() {
          connection.close();
        }
      };
    }
  }
}
