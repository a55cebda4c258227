package io.epochlog.worker.source;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the polls that do not return. A slow poll is <em>detached</em>: its actor ends cuts without
 * it, another thread takes over the turns, and its rows join a later segment. After a timeout it is
 * <em>abandoned</em>, and the actor starts again with a new reader. Guarded by the lock of its
 * {@link ActorScheduler}.
 */
final class PollWatchdog {
  /** How far a poll has been given up. */
  enum Stage {
    ATTACHED,
    DETACHED,
    ABANDONED
  }

  static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  // Time is counted in checks, so that a pause of the whole process is not blamed on the source.
  private static final int CHECKS_UNTIL_DETACHED = 2;
  private static final int CHECKS_UNTIL_REPORTED = 8;
  private static final int CHECKS_UNTIL_ABANDONED = 40;

  private static final class Entry {
    private final Turn turn;
    private Stage stage = Stage.ATTACHED;
    private long checkCount;

    Entry(Turn turn) {
      this.turn = turn;
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** Returns the number of threads that are in a poll of any stage. */
  int getPollCount() {
    return entries.size();
  }

  List<Turn> listPolls() {
    return entries.stream().map(entry -> entry.turn).toList();
  }

  void addPoll(Turn turn) {
    entries.add(new Entry(turn));
  }

  /** Forgets a poll that has returned, and returns the stage that it had reached. */
  @SuppressWarnings("ReferenceEquality") // The equals method of a turn would call the source's.
  Stage removePoll(Turn turn) {
    int index = 0;
    while (entries.get(index).turn != turn) {
      index++;
    }
    return entries.remove(index).stage;
  }

  /**
   * Advances the stages. An actor's timeout doubles each time, so that a slow source finishes.
   *
   * @param tryAbandon returns false if the poll is about to return
   */
  void checkPolls(Consumer<Turn> detach, Predicate<Turn> tryAbandon) {
    for (Entry entry : entries) {
      ScheduledActor actor = entry.turn.actor();
      if (++entry.checkCount == CHECKS_UNTIL_DETACHED) {
        entry.stage = Stage.DETACHED;
        detach.accept(entry.turn);
      } else if (entry.stage == Stage.DETACHED
          && entry.checkCount >> actor.abandonedPollCount >= CHECKS_UNTIL_ABANDONED
          && tryAbandon.test(entry.turn)) {
        entry.stage = Stage.ABANDONED;
        actor.abandonedPollCount++;
      }
    }
  }

  /** Describes the oldest poll that an actor still waits for, if it is slow enough for a status. */
  Optional<String> describeSlowPoll() {
    return entries.stream()
        .filter(entry -> entry.stage == Stage.DETACHED && entry.checkCount >= CHECKS_UNTIL_REPORTED)
        .findFirst()
        .map(
            entry ->
                "%s has not answered a poll for %d s"
                    .formatted(
                        entry.turn.actor().actor.describeSource(),
                        CHECK_INTERVAL.multipliedBy(entry.checkCount).toSeconds()));
  }
}
