package io.epochlog.connector.sql.window;

/**
 * One sliding window. Times are in seconds since the Unix epoch.
 *
 * @param horizonOffset the largest window's size, less this one's
 */
public record Window(String name, long size, long resolution, long horizonOffset) {
  /** Returns the start of the bucket that has {@code time}. */
  long roundDown(long time) {
    return time - Math.floorMod(time, resolution);
  }

  /** Returns the oldest bucket that the target still has at this resolution. */
  long computeOldestStart(long horizon) {
    return roundDown(horizon + horizonOffset);
  }

  /** Returns the inclusive start of the window at {@code time}, which is at most its end. */
  long computeStart(long time, long horizon) {
    return Math.min(
        Math.max(roundDown(time - size), computeOldestStart(horizon)), computeEnd(time));
  }

  /** Returns the exclusive end of the window at {@code time}. */
  long computeEnd(long time) {
    return roundDown(time) + resolution;
  }
}
