package io.epochlog.cli.report;

import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The contents of a recording's directory, each list in the order of time. */
record Recording(
    List<Sample> samples, List<CheckpointRecord> checkpoints, List<Annotation> annotations) {
  private record CheckpointLine(
      long epoch,
      long generation,
      long dueAtMs,
      @Nullable Long completedAtMs,
      long rowCount,
      long storedBytes) {
    CheckpointRecord toMessage() {
      CheckpointRecord.Builder checkpoint =
          CheckpointRecord.newBuilder()
              .setEpoch(epoch)
              .setGeneration(generation)
              .setDueAtMs(dueAtMs)
              .setRowCount(rowCount)
              .setStoredBytes(storedBytes);
      return (completedAtMs == null ? checkpoint : checkpoint.setCompletedAtMs(completedAtMs))
          .build();
    }
  }

  static Recording readDirectory(Path directory) throws IOException {
    List<Sample> samples = readLines(directory.resolve(RecordingFiles.SAMPLES), Sample.class);
    List<CheckpointRecord> checkpoints =
        readLines(directory.resolve(RecordingFiles.CHECKPOINTS), CheckpointLine.class).stream()
            .map(CheckpointLine::toMessage)
            .toList();
    if (samples.size() < 2 || checkpoints.stream().noneMatch(CheckpointRecord::hasCompletedAtMs)) {
      throw new CommandException(directory + " needs at least 2 samples and 1 timed checkpoint");
    }
    if (samples.stream().anyMatch(sample -> sample.formatVersion() != Sample.FORMAT_VERSION)) {
      throw new CommandException(
          "%s: this release reads only format_version %d"
              .formatted(directory, Sample.FORMAT_VERSION));
    }
    Path annotationsFile = directory.resolve(RecordingFiles.MARKS);
    List<Annotation> annotations =
        Files.exists(annotationsFile) ? readLines(annotationsFile, Annotation.class) : List.of();
    return new Recording(
        samples,
        checkpoints,
        annotations.stream().sorted(Comparator.comparingLong(Annotation::timeMs)).toList());
  }

  /** Returns the end of the warm-up. */
  long getStartMillis() {
    return filterAnnotations(Annotation.Kind.START).stream()
        .map(Annotation::timeMs)
        .findFirst()
        .orElse(samples.getFirst().timeMs());
  }

  /** Returns the last time at which the source was running. */
  long getEndMillis() {
    return samples.reversed().stream()
        .filter(sample -> sample.state().equals("running"))
        .findFirst()
        .orElse(samples.getLast())
        .timeMs();
  }

  List<Annotation> filterAnnotations(Annotation.Kind kind) {
    return annotations.stream().filter(annotation -> annotation.kind() == kind).toList();
  }

  /** Returns the samples with {@code fromMillis <= timeMs <= toMillis}. */
  List<Sample> filterSamples(long fromMillis, long toMillis) {
    return samples.stream()
        .filter(sample -> sample.timeMs() >= fromMillis && sample.timeMs() <= toMillis)
        .toList();
  }

  CheckpointHistory createHistory() {
    CheckpointHistory history = new CheckpointHistory();
    history.addCheckpoints(checkpoints);
    return history;
  }

  private static <T> List<T> readLines(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      return RecordingFiles.MAPPER.readerFor(type).<T>readValues(reader).readAll();
    } catch (JacksonException e) {
      throw new CommandException(file + ": " + e.getMessage(), e);
    }
  }
}
