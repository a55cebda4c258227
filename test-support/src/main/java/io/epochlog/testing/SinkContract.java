package io.epochlog.testing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkException.Kind;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The tests that every sink passes. To run them, extend this class with a test class whose store is
 * empty at the start of each test.
 */
@Timeout(60)
public abstract class SinkContract {
  /** The schema of most tests. */
  public static final Schema SCHEMA = createSchema("id int64", "name string");

  protected static final VnodeRange ALL_VNODES = new VnodeRange(0, 4);

  private final List<SinkDriver> drivers = new CopyOnWriteArrayList<>();
  private SinkId sinkId = new SinkId(UUID.randomUUID());

  /** Creates an appending sink. It should buffer as little as it can, to take its locks early. */
  protected abstract Sink createSink(Schema schema);

  /** Returns the committed rows in any order, with values as {@link ColumnVector#getObject}'s. */
  protected abstract List<List<@Nullable Object>> readRows(Schema schema) throws Exception;

  /** Backs the store up. Closing the result restores the backup. */
  protected abstract AutoCloseable createBackup() throws Exception;

  /** Returns false if a claim has to wait for a frozen predecessor to resume or die. */
  protected boolean canEvictLockHolder() {
    return true;
  }

  /** Returns a schema of columns such as {@code "id int64"}, whose first column is the key. */
  protected static Schema createSchema(String... definitions) {
    List<Column> columns = new ArrayList<>();
    for (String definition : definitions) {
      int separator = definition.lastIndexOf(' ');
      columns.add(
          new Column(
              definition.substring(0, separator),
              ColumnType.parse(definition.substring(separator + 1))));
    }
    return new Schema(columns, List.of(columns.getFirst().name()));
  }

  /** Creates an unopened driver, which is closed after the test. */
  protected SinkDriver createDriver(Sink sink, Schema schema, long generation, VnodeRange vnodes) {
    SinkDriver driver =
        new SinkDriver(sink, schema, new SinkClaim(sinkId, new Generation(generation), 0, vnodes));
    drivers.add(driver);
    return driver;
  }

  /** Claims all vnodes of {@code sink}. */
  protected SinkDriver openDriver(Sink sink, Schema schema, long generation) throws SinkException {
    SinkDriver driver = createDriver(sink, schema, generation, ALL_VNODES);
    driver.claimVnodes();
    return driver;
  }

  /** Claims all vnodes of an appending sink of {@link #SCHEMA}. */
  protected SinkDriver openDriver(long generation) throws SinkException {
    return openDriver(createSink(SCHEMA), SCHEMA, generation);
  }

  /** Claims all vnodes as a reader does once the coordinator has recorded their first claim. */
  protected List<VnodeProgress> repeatClaim(Sink sink) throws SinkException {
    try (SinkDriver driver = createDriver(sink, SCHEMA, 1, ALL_VNODES)) {
      return driver
          .getConnection()
          .claimVnodes(
              IntStream.range(0, ALL_VNODES.end()).mapToObj(VnodeProgress::createMissing).toList());
    }
  }

  /** Asserts that {@code call} fails with {@code kind}, and continues with the message. */
  protected static AbstractStringAssert<?> assertFailure(Kind kind, ThrowingCallable call) {
    SinkException error = assertThatExceptionOfType(SinkException.class).isThrownBy(call).actual();
    assertThat(error.getKind()).as(String.valueOf(error.getMessage())).isEqualTo(kind);
    return assertThat(error.getMessage());
  }

  /** Returns the first column of the committed rows of {@link #SCHEMA}, in ascending order. */
  protected List<Long> readIds() throws Exception {
    return readRows(SCHEMA).stream()
        .map(row -> (Long) requireNonNull(row.getFirst()))
        .sorted()
        .toList();
  }

  /**
   * Asserts that exactly the rows of these ascending ids are committed. A sink that stores no rows
   * overrides it.
   */
  protected void assertIds(List<Long> ids) throws Exception {
    assertThat(readIds()).isEqualTo(ids);
  }

  /** Like {@link #assertIds}, while the test itself may hold a transaction open. */
  protected void assertIdsDuringTransaction(List<Long> ids) throws Exception {
    assertIds(ids);
  }

  /** Returns {@code driver}, which is closed after the test at the latest. */
  SinkDriver closeAfterTest(SinkDriver driver) {
    drivers.add(driver);
    return driver;
  }

  /** Closes every connection that the test has opened. */
  @AfterEach
  protected void closeDrivers() {
    drivers.forEach(SinkDriver::close);
    drivers.clear();
  }

  @Test
  void storesInitialProgressOnlyOnFirstClaim() throws Exception {
    assumeVnodeClaims();
    VnodeRange vnodes = new VnodeRange(2, 3);
    List<VnodeProgress> initial = List.of(new VnodeProgress(2, new Epoch(7), 40));
    SinkDriver first = createDriver(createSink(SCHEMA), SCHEMA, 1, vnodes);
    assertThat(first.getConnection().claimVnodes(initial)).isEqualTo(initial);
    assertThat(createDriver(createSink(SCHEMA), SCHEMA, 2, vnodes).claimVnodes())
        .isEqualTo(initial);
  }

  @Test
  void reportsMissingProgressUnlessItWasClaimed() throws Exception {
    assertThat(repeatClaim(createSink(SCHEMA))).allMatch(VnodeProgress::isMissing);
  }

  @Test
  void findsProgressOfClaimWithoutCommit() throws Exception {
    openDriver(1).close();
    assertThat(repeatClaim(createSink(SCHEMA))).noneMatch(VnodeProgress::isMissing);
  }

  @Test
  void keepsNothingAfterCrashBeforeCommit() throws Exception {
    SinkDriver crashed = openDriver(1).addRow(0, 1, "a").writeRows();
    assertIdsDuringTransaction(List.of());
    crashed.close();
    assertThat(openDriver(1).getCommittedRowCount()).isZero();
    assertIds(List.of());
  }

  @Test
  void keepsRowsAndProgressAfterCrashAfterCommit() throws Exception {
    SinkDriver crashed = openDriver(1);
    crashed.addRow(0, 1, "a").addRow(0, 2, "b").addRow(3, 3, "c").commitRows();
    crashed.getConnection().abort();
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(3);
    assertIds(List.of(1L, 2L, 3L));
  }

  @Test
  void storesEpochAndSequenceOfEachVnode() throws Exception {
    assumeVnodeClaims();
    openDriver(1).addRow(0, 1, "a").addRow(0, 2, "b").addRow(3, 3, "c").commitRows();
    assertThat(createDriver(createSink(SCHEMA), SCHEMA, 2, ALL_VNODES).claimVnodes())
        .contains(new VnodeProgress(0, new Epoch(1), 2), new VnodeProgress(3, new Epoch(1), 1));
    assertIds(List.of(1L, 2L, 3L));
  }

  /** The claim races with the commit, whose caller may have crashed or merely timed out. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheOutcomeOfInterruptedOrLateCommit(boolean crashes) throws Exception {
    assumeVnodeClaims();
    Random random = new Random(1);
    SinkDriver driver = openDriver(1);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < 20; round++) {
        SinkDriver committer = driver.addRow(0, driver.getCommittedRowCount(), "a").writeRows();
        long delayNanos = random.nextInt(crashes ? 1_000_000 : 20_000_000);
        Future<?> commit =
            executor.submit(() -> commitIgnoringFailure(committer, crashes ? 0 : delayNanos));
        if (crashes) {
          LockSupport.parkNanos(delayNanos);
          committer.getConnection().abort();
        }
        driver = openDriver(round / 2 + 1);
        commit.get();
        assertIds(LongStream.range(0, driver.getCommittedRowCount()).boxed().toList());
      }
    }
  }

  /** Unlike the case above, this one lets a commit take effect after the next claim. */
  @Test
  void commitsEachRowOnceWhileOlderCommitsAreInFlight() throws Exception {
    Random random = new Random(1);
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<Future<?>> commits = new ArrayList<>();
      for (int generation = 1; generation <= 20; generation++) {
        SinkDriver driver = openDriver(generation);
        driver.addRow(0, driver.getCommittedRowCount(), "a");
        long delayNanos = random.nextInt(20_000_000);
        commits.add(executor.submit(() -> commitIgnoringFailure(driver, delayNanos)));
        if (generation % 2 == 0) {
          commits.getLast().get();
        }
      }
      for (Future<?> commit : commits) {
        commit.get();
      }
    }

    long rowCount = openDriver(21).getCommittedRowCount();
    assertThat(rowCount).isPositive();
    assertIds(LongStream.range(0, rowCount).boxed().toList());
  }

  @Test
  void refusesCommitOfStaleWriter() throws Exception {
    assumeVnodeClaims();
    SinkDriver stale = openDriver(1);
    SinkDriver current = openDriver(2);
    assertThatThrownBy(() -> stale.addRow(0, 1, "stale").commitRows())
        .isInstanceOf(SinkException.class);
    current.addRow(0, 2, "current").commitRows();
    assertIds(List.of(2L));
  }

  @Test
  void refusesStaleClaimWithoutDisturbingTheOwner() throws Exception {
    assumeVnodeClaims();
    SinkDriver owner = createDriver(createSink(SCHEMA), SCHEMA, 5, new VnodeRange(2, 4));
    owner.claimVnodes();
    assertFailure(Kind.FENCED, () -> openDriver(4));
    owner.addRow(2, 1, "a").commitRows();
    assertIds(List.of(1L));
  }

  @Test
  void refusesCommitWithUnexpectedSequence() throws Exception {
    assumeVnodeClaims();
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    driver.addRow(0, 2, "b").writeRows();
    ProgressUpdate replay = new ProgressUpdate(0, new VnodeProgress(0, new Epoch(2), 1));
    assertFailure(Kind.FENCED, () -> driver.getConnection().commitRows(List.of(replay)));
    assertIdsDuringTransaction(List.of(1L));
  }

  @Test
  void resumesEachVnodeAfterRescale() throws Exception {
    assumeVnodeClaims();
    openDriver(1).addRow(0, 1, "a").addRow(3, 2, "b").addRow(3, 3, "c").commitRows();
    for (int part = 0; part < 2; part++) {
      SinkDriver half = createDriver(createSink(SCHEMA), SCHEMA, 2, ALL_VNODES.getPart(part, 2));
      half.claimVnodes();
      half.addRow(part * 3, 4 + part, "d").commitRows();
    }
    assertThat(createDriver(createSink(SCHEMA), SCHEMA, 3, ALL_VNODES).claimVnodes())
        .extracting(VnodeProgress::nextSequence)
        .containsExactly(2L, 0L, 0L, 3L);
    assertIds(List.of(1L, 2L, 3L, 4L, 5L));
  }

  @Test
  void commitsTheProgressOfRowsThatAQueryHasFiltered() throws Exception {
    assumeVnodeClaims();
    openDriver(1)
        .getConnection()
        .commitRows(List.of(new ProgressUpdate(0, new VnodeProgress(0, new Epoch(1), 5))));

    SinkDriver driver = openDriver(2);
    assertThat(driver.getCommittedRowCount()).isEqualTo(5);
    driver.addRow(0, 1, "a").commitRows();
    assertIds(List.of(1L));
  }

  @Test
  void acceptsEmptyEpochs() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.commitRows();
    driver.addRow(1, 1, "a").commitRows();
    driver.commitRows();
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void supersedesFrozenLockHolder(long nextGeneration) throws Exception {
    SinkDriver frozen = openDriver(1).addRow(0, 1, "frozen").writeRows();
    if (!canEvictLockHolder()) {
      assertFailure(Kind.RETRYABLE, () -> openDriver(nextGeneration)).contains("lock");
      frozen.close();
    }
    openDriver(nextGeneration).addRow(0, 2, "current").commitRows();
    assertThatThrownBy(frozen::commitRows).isInstanceOf(SinkException.class);
    assertIds(List.of(2L));
  }

  @Test
  void reportsProgressOfRestoredBackup() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    closeDrivers();
    AutoCloseable backup = createBackup();
    openDriver(1).addRow(0, 2, "b").commitRows();
    closeDrivers();
    backup.close();
    assertThat(openDriver(1).getCommittedRowCount()).isEqualTo(1);
    assertIds(List.of(1L));
  }

  @Test
  void startsOverForJobRecreatedUnderTheSameName() throws Exception {
    openDriver(9).addRow(0, 1, "a").commitRows();
    sinkId = new SinkId(UUID.randomUUID());
    SinkDriver recreated = openDriver(1);
    assertThat(recreated.getCommittedRowCount()).isZero();
    recreated.addRow(0, 2, "b").commitRows();
    assertIds(List.of(1L, 2L));
  }

  @Test
  void preservesAllTypesAndNulls() throws Exception {
    Schema schema = SampleRows.SCHEMA;
    SinkDriver driver = openDriver(createSink(schema), schema, 1);
    SampleRows.getRows().forEach(row -> driver.addRow(0, row.toArray()));
    driver.commitRows();
    assertThat(readRows(schema).stream().map(List::toArray))
        .containsExactlyInAnyOrderElementsOf(
            SampleRows.getRows().stream().map(List::toArray).toList());
  }

  /** A coordinated sink has one progress for all vnodes, and only its commit fences others. */
  private void assumeVnodeClaims() {
    assumeFalse(createSink(SCHEMA) instanceof CoordinatedSink, "the sink is coordinated");
  }

  private static void commitIgnoringFailure(SinkDriver driver, long delayNanos) {
    LockSupport.parkNanos(delayNanos);
    try (driver) {
      driver.commitRows();
    } catch (SinkException e) {
      assertThat(e.getKind()).isNotEqualTo(Kind.REJECTED);
    }
  }
}
