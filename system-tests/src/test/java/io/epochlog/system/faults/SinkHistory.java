package io.epochlog.system.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.system.faults.Observation.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What was observed of one sink and of its log. */
final class SinkHistory {
  private final String sinkName;
  private final RecordedSink sink;
  private final List<Observation> observations = new ArrayList<>();

  /** For each observation its time, which for a progress is the start of the query. */
  private final List<Long> observationNanos = new ArrayList<>();

  SinkHistory(String sinkName, RecordedSink sink) {
    this.sinkName = sinkName;
    this.sink = sink;
  }

  String formatJobEntry() {
    return "{name: %s, %s}".formatted(sinkName, sink.formatJobFields());
  }

  void recordStatus(JobStatus job, List<Position> saved) {
    TruncationPoints points =
        Iterables.find(job.getSinksList(), status -> status.getName().equals(sinkName))
            .getTruncation();
    addObservation(
        new Observation.Status(
            job.getGeneration(),
            saved,
            IntStream.range(0, saved.size())
                .mapToObj(
                    vnode -> new Position(points.getEpochs(vnode), points.getNextSequences(vnode)))
                .toList()),
        System.nanoTime());
  }

  /**
   * The sink must have committed the rows {@code retention} before their deletion. A deletion is
   * therefore placed that much earlier, where the checker compares it with the next progress.
   */
  void recordDeletions(List<Observation.Deletion> deletions, Duration retention) {
    long releaseNanos = System.nanoTime() - retention.toNanos();
    int index = observations.size();
    while (index > 0 && observationNanos.get(index - 1) - releaseNanos > 0) {
      index--;
    }
    observations.addAll(index, deletions);
    observationNanos.addAll(index, Collections.nCopies(deletions.size(), releaseNanos));
  }

  /**
   * Forgets the deletions of rows that were never saved. No deletion may be recorded afterwards.
   */
  void removeAbortedDeletions(Predicate<Observation.WrittenRow> isReplayed) {
    observations.removeIf(
        observation ->
            observation instanceof Observation.Deletion deletion
                && deletion.requiredRow() != null
                && isReplayed.test(deletion.requiredRow()));
  }

  void recordProgress() throws SQLException, IOException {
    long startNanos = System.nanoTime();
    addObservation(sink.readProgress(), startNanos);
  }

  private void addObservation(Observation observation, long startNanos) {
    observations.add(observation);
    observationNanos.add(startNanos);
  }

  /** Throws {@link AssertionError} if a promise is broken, and writes the history to a file. */
  void checkPromises(HistoryChecker checker, Path directory) throws SQLException, IOException {
    recordProgress();
    sink.readRows(checker::checkRow);
    Map<HistoryChecker.Promise, String> violations = checker.checkHistory(observations);
    if (!violations.isEmpty()) {
      Path historyFile = directory.resolve("history-" + sinkName + ".txt");
      Files.write(historyFile, Lists.transform(observations, Observation::toString));
      throw new AssertionError("broken promises: " + violations + "; see " + historyFile);
    }
    RecordedJob.printEvent(
        "every promise holds for sink %s; observations: %s"
            .formatted(
                sinkName,
                HashMultiset.create(
                    Lists.transform(observations, entry -> entry.getClass().getSimpleName()))));
  }
}
