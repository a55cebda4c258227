package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.id.Generation;
import io.epochlog.core.row.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of a keyed sink that gets single rows: an update is never a delete. */
public interface UpdatePairingContract {
  /** The operations of each kind of key. Only the first two kinds are never deleted. */
  List<List<Operation>> HISTORIES =
      List.of(
          List.of(Operation.UPDATE_BEFORE, Operation.UPDATE_AFTER),
          List.of(
              Operation.UPDATE_BEFORE,
              Operation.UPDATE_AFTER,
              Operation.UPDATE_BEFORE,
              Operation.UPDATE_AFTER),
          List.of(Operation.UPDATE_BEFORE),
          List.of(Operation.DELETE, Operation.INSERT),
          List.of(Operation.UPDATE_BEFORE, Operation.UPDATE_AFTER, Operation.DELETE));

  /** Creates a sink of {@link SinkContract#SCHEMA} in mode upsert, whose store is empty. */
  Sink createUpsertSink();

  /** Prepares {@link #readDeletedIds}, such as by adding a field that only a delete removes. */
  void watchDeletes(int keyCount) throws Exception;

  /** Returns the ids below {@code keyCount} that were deleted at some time. */
  Set<Long> readDeletedIds(int keyCount) throws Exception;

  /** Returns the name of each present key. */
  Map<Long, String> readNamesById() throws Exception;

  /** With the larger count, the unpaired rows exceed a connection's heap. */
  @ParameterizedTest
  @ValueSource(ints = {20, 30_000})
  default void deletesTheSameKeysInAnyInterleaving(int keyCount) throws Exception {
    List<Long> ids = LongStream.range(0, keyCount).boxed().toList();
    List<Long> schedule = new ArrayList<>();
    ids.forEach(id -> schedule.addAll(Collections.nCopies(getHistory(id).size(), id)));
    Collections.shuffle(schedule, new Random(keyCount));
    Map<Long, String> expectedNames = new HashMap<>();
    SinkClaim claim = new SinkClaim(SinkFixture.SINK_ID, new Generation(1), 0, SinkFixture.VNODES);
    try (SinkDriver driver = new SinkDriver(createUpsertSink(), SinkContract.SCHEMA, claim)) {
      driver.claimVnodes();
      ids.forEach(id -> driver.addRow((int) (id % 2), id, "first"));
      driver.commitRows();
      watchDeletes(keyCount);

      int[] rowCounts = new int[keyCount];
      for (long id : schedule) {
        Operation operation = getHistory(id).get(rowCounts[(int) id]++);
        String name = "row" + rowCounts[(int) id];
        driver.addChange(operation, (int) (id % 2), id, name).writeRows();
        expectedNames.compute(
            id, (_, _) -> Operation.isRetraction(operation.getCode()) ? null : name);
      }
      driver.commitRows();
    }

    assertThat(readNamesById()).isEqualTo(expectedNames);
    assertThat(readDeletedIds(keyCount))
        .isEqualTo(
            ids.stream().filter(id -> id % HISTORIES.size() >= 2).collect(Collectors.toSet()));
  }

  private static List<Operation> getHistory(long id) {
    return HISTORIES.get((int) (id % HISTORIES.size()));
  }
}
