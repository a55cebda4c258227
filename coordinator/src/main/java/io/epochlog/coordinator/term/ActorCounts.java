package io.epochlog.coordinator.term;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;

/**
 * The callers of all jobs together, by which {@link PollTimeouts} scales its periods.
 *
 * @param writingJobCount the jobs whose barriers the leader issues
 */
public record ActorCounts(int writingJobCount, int writerCount, int sinkTaskCount) {
  static ActorCounts countActors(ClusterState state) {
    int writingJobCount = 0;
    int writerCount = 0;
    int sinkTaskCount = 0;
    for (LogState log : state.getLogs()) {
      int groupCount = log.getWriters().getPlan().getGroupsCount();
      writingJobCount += groupCount > 0 ? 1 : 0;
      writerCount += groupCount;
      for (SinkState sink : log.getSinks()) {
        sinkTaskCount += sink.getReaders().getPlan().getGroupsCount();
      }
    }
    return new ActorCounts(writingJobCount, writerCount, sinkTaskCount);
  }
}
