package io.epochlog.client.query;

import io.epochlog.rpc.proto.QueryTimeZone;
import java.util.Arrays;

/** Converts timestamps with the rules that a plan has stored for a time zone. */
final class ZoneOffsets {
  private static final long SECONDS_PER_DAY = 86_400;

  /** Dates and weekdays repeat after 400 years. */
  private static final long CYCLE_SECONDS = 146_097 * SECONDS_PER_DAY;

  private final long[] transitions;

  /** For each transition, the first local time that has the offset after it. */
  private final long[] localTransitions;

  private final int[] offsets;
  private final boolean repeats;

  ZoneOffsets(QueryTimeZone zone) {
    offsets = zone.getOffsetsList().stream().mapToInt(offset -> offset).toArray();
    repeats = zone.getRepeats();
    transitions = new long[zone.getTransitionGapsCount()];
    localTransitions = new long[transitions.length];
    long seconds = 0;
    for (int index = 0; index < transitions.length; index++) {
      seconds += zone.getTransitionGaps(index);
      transitions[index] = seconds;
      // As in PostgreSQL, a skipped time has the former offset, and a repeated one the later.
      localTransitions[index] = seconds + offsets[index + 1];
    }
  }

  long convertToLocal(long micros) {
    return Math.addExact(micros, findOffsetMicros(transitions, micros));
  }

  long convertFromLocal(long micros) {
    return Math.subtractExact(micros, findOffsetMicros(localTransitions, micros));
  }

  private long findOffsetMicros(long[] starts, long micros) {
    long seconds = Math.floorDiv(micros, TimeFunctions.MICROS_PER_SECOND);
    if (repeats && seconds > starts[starts.length - 1]) {
      long end = starts[starts.length - 1];
      seconds = end - CYCLE_SECONDS + (seconds - end) % CYCLE_SECONDS;
    }
    int position = Arrays.binarySearch(starts, seconds);
    return offsets[position >= 0 ? position + 1 : -position - 1] * TimeFunctions.MICROS_PER_SECOND;
  }
}
