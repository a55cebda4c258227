package io.epochlog.client.consumer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a position: the consumer's id, and {@code /START-END@EPOCH} for each run of vnodes.
 */
final class Positions {
  private static final Pattern RUN_PATTERN = Pattern.compile("(\\d{1,5})-(\\d{1,5})@(\\d{1,18})");

  private Positions() {}

  static String formatPosition(String sinkId, TruncationPoints points) {
    StringBuilder text = new StringBuilder(sinkId);
    int firstVnode = points.getVnodes().getStart();
    int runStart = 0;
    for (int index = 1; index <= points.getEpochsCount(); index++) {
      if (index == points.getEpochsCount()
          || points.getEpochs(index) != points.getEpochs(runStart)) {
        text.append('/').append(firstVnode + runStart).append('-').append(firstVnode + index);
        text.append('@').append(points.getEpochs(runStart));
        runStart = index;
      }
    }
    return text.toString();
  }

  /**
   * Returns the highest epoch that {@code positions} give each of {@code vnodes}, or -1 for none.
   */
  static long[] parseEpochs(Collection<String> positions, String sinkId, VnodeRange vnodes) {
    long[] epochs = new long[vnodes.getSize()];
    Arrays.fill(epochs, -1);
    for (String position : positions) {
      List<String> parts = Splitter.on('/').splitToList(position.strip());
      List<Matcher> runs = parts.stream().skip(1).map(RUN_PATTERN::matcher).toList();
      checkArgument(
          !runs.isEmpty() && runs.stream().allMatch(Matcher::matches),
          "\"%s\" is not a reader's position",
          position);
      checkArgument(
          parts.get(0).equals(sinkId),
          "position %s belongs to another consumer; this one has the id %s",
          position,
          sinkId);
      for (Matcher run : runs) {
        int end = Math.min(Integer.parseInt(run.group(2)), vnodes.end());
        long epoch = Long.parseLong(run.group(3));
        for (int vnode = Math.max(Integer.parseInt(run.group(1)), vnodes.start());
            vnode < end;
            vnode++) {
          epochs[vnode - vnodes.start()] = Math.max(epochs[vnode - vnodes.start()], epoch);
        }
      }
    }
    return epochs;
  }
}
