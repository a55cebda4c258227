package io.epochlog.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.FakeCatalog.FakeJob;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters list the shards of one table in different orders, or list different shards. */
final class SqliteShardOwnershipTest {
  @TempDir Path directory;
  private FakeJob forward;

  @BeforeEach
  void submitForwardJob() {
    forward = submitJob("a", "a.db", "b.db");
  }

  @Test
  void admitsOneOfTwoClustersWithDifferentShardOrders() throws Exception {
    commitRow(forward, 0);
    FakeJob reversed = submitJob("a", "b.db", "a.db");

    // The second claim finds the record of the first.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> commitRow(reversed, 0)).hasMessageContaining("would replay split a");
    }
    commitRow(forward, 1);
    reversed.allowReplay();
    commitRow(reversed, 0);
  }

  @Test
  void fencesAClusterWithoutRowsInAnotherShard() throws Exception {
    try (SinkDriver late = forward.createDriver(0)) {
      late.claimVnodes();
      commitRow(submitJob("a", "b.db", "a.db"), 0);

      assertThatThrownBy(() -> late.addRow(0, 1, "row").commitRows())
          .hasMessageContaining("is fenced");
    }
    assertThatThrownBy(() -> commitRow(forward, 0)).hasMessageContaining("has taken over");
  }

  @Test
  void admitsOneOfTwoClustersThatAddTheSameInput() throws Exception {
    FakeJob reversed = submitJob("b", "b.db", "a.db");
    for (FakeJob job : List.of(forward, reversed)) {
      commitRow(job, 0);
      commitRow(job, 1);
      job.addSplit("c");
    }
    commitRow(forward, 0);

    assertThatThrownBy(() -> commitRow(reversed, 0)).hasMessageContaining("would replay split c");
  }

  @Test
  void stopsAKeyedSinkThatListsOnlySomeShardsOfAnotherCluster() throws Exception {
    for (String splitId : List.of("a", "b")) {
      FakeJob job = submitJobWithMode("upsert", splitId, "a.db", "b.db");
      commitRow(job, 0);
      commitRow(job, 1);
    }
    FakeJob partial = submitJobWithMode("upsert", "c", "a.db", "c.db");

    assertThatThrownBy(() -> commitRow(partial, 1)).hasMessageContaining("only some of");
    assertThatThrownBy(() -> commitRow(partial, 0)).hasMessageContaining("only some of");
    partial.allowReplay();
    commitRow(partial, 0);
    commitRow(partial, 1);
  }

  @Test
  void stopsAKeyedSinkWhoseOnlyTableIsAShardOfAnotherCluster() throws Exception {
    commitRow(submitJobWithMode("upsert", "a", "a.db", "b.db"), 0);
    FakeJob single = submitJobWithMode("upsert", "b", "a.db");

    assertThatThrownBy(() -> commitRow(single, 0))
        .hasMessageContainingAll("one of the 2 shards", "--rows-moved");
    single.declareRowsMoved();
    commitRow(single, 0);
    commitRow(submitJobWithMode("upsert", "c", "a.db"), 0);
  }

  @Test
  void comparesTheShardListsOfClustersThatStartOnEmptyTables() throws Exception {
    FakeJob first = submitJobWithMode("upsert", "a", "a.db", "b.db");
    FakeJob second = submitJobWithMode("upsert", "b", "a.db", "c.db");
    try (SinkDriver driver = first.createDriver(0)) {
      driver.claimVnodes();
    }
    commitRow(first, 1);

    assertThatThrownBy(() -> commitRow(second, 1)).hasMessageContaining("only some of");
  }

  @Test
  void comparesShardListsBeforeTheCommonShardIsClaimed() throws Exception {
    FakeJob first = submitJobWithMode("upsert", "a", "a.db", "b.db");
    FakeJob second = submitJobWithMode("upsert", "b", "a.db", "c.db");
    commitRow(first, 1);

    assertThatThrownBy(() -> commitRow(second, 1)).hasMessageContaining("only some of");
    assertThatThrownBy(() -> commitRow(second, 0)).hasMessageContaining("only some of");
    commitRow(submitJobWithMode("upsert", "c", "a.db", "b.db"), 0);
    commitRow(first, 0);
    second.allowReplay();
    commitRow(second, 1);
  }

  @Test
  void stopsAKeyedSinkWhoseOnlyTableIsAnUnclaimedShard() throws Exception {
    commitRow(submitJobWithMode("upsert", "a", "a.db", "b.db"), 1);
    FakeJob single = submitJobWithMode("upsert", "b", "a.db");

    assertThatThrownBy(() -> commitRow(single, 0)).hasMessageContaining("1 of the 2 shards");
    single.declareRowsMoved();
    commitRow(single, 0);
  }

  @Test
  void readsOnlyTheFirstShardOnceTheSinkHasRowsThere() throws Exception {
    FakeJob job = submitJobWithMode("upsert", "b", "c.db", "d.db", "e.db");
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
    }
    Files.writeString(directory.resolve("e.db"), "not a database".repeat(100));
    assertThatThrownBy(() -> commitRow(job, 1)).hasMessageContaining("writers of shard 2");

    commitRow(job, 0);

    commitRow(job, 1);
  }

  /** The later shards rely on this check, so it covers every pair of shards. */
  @Test
  void stopsInTheFirstShardAtAWriterThatOnlyOtherShardsShowToBePartial() throws Exception {
    commitRow(submitJobWithMode("upsert", "a", "a.db", "b.db", "d.db"), 1);
    FakeJob partial = submitJobWithMode("upsert", "b", "a.db", "b.db", "c.db");
    Files.createFile(directory.resolve("c.db"));

    assertThatThrownBy(() -> commitRow(partial, 0)).hasMessageContaining("has written table");
  }

  @RepeatedTest(10)
  void admitsConcurrentKeyedSinksOnlyWithEqualShardLists(RepetitionInfo repetition)
      throws Exception {
    boolean areListsEqual = repetition.getCurrentRepetition() % 2 == 0;
    FakeJob first = submitJobWithMode("upsert", "a", "b.db", "a.db");
    FakeJob second = submitJobWithMode("upsert", "b", areListsEqual ? "b.db" : "c.db", "a.db");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Boolean> outcome = executor.submit(() -> commitRowOrStop(second));
      boolean hasFirstCommitted = commitRowOrStop(first);

      assertThat(outcome.get() && hasFirstCommitted).isEqualTo(areListsEqual);
    }
  }

  @RepeatedTest(10)
  void admitsAtMostOneOfTwoConcurrentClusters() throws Exception {
    FakeJob reversed = submitJob("a", "b.db", "a.db");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Boolean> outcome = executor.submit(() -> commitRowOrStop(reversed));

      assertThat(List.of(commitRowOrStop(forward), outcome.get())).contains(false);
    }
  }

  private static boolean commitRowOrStop(FakeJob job) throws SinkException {
    for (int attempt = 1; ; attempt++) {
      try {
        commitRow(job, 0);
        return true;
      } catch (SinkException e) {
        if (e.getKind() == SinkException.Kind.REJECTED) {
          assertThat(e).hasMessageEndingWith("--allow-replay");
          return false;
        }
        if (attempt == 20) {
          throw e;
        }
      }
    }
  }

  private FakeJob submitJob(String splitId, String... paths) {
    return submitJobWithMode("append", splitId, paths);
  }

  private FakeJob submitJobWithMode(String mode, String splitId, String... paths) {
    return new FakeCatalog()
        .submitJob(SinkContract.SCHEMA, splitId)
        .addSink(
            ConnectorOptions.create("sqlite", directory)
                .withOption("path", paths)
                .withOption("mode", mode)
                .withOption("table", "events"));
  }

  private static void commitRow(FakeJob job, int shardIndex) throws SinkException {
    try (SinkDriver driver = job.createDriver(shardIndex)) {
      int vnode = driver.claimVnodes().getFirst().vnode();
      driver.addRow(vnode, 1, "row").commitRows();
    }
  }
}
