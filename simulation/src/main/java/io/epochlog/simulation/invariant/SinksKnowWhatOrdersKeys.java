package io.epochlog.simulation.invariant;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A sink that checks key order knows the last barrier before each of its rows, and has committed
 * that barrier in all vnodes. The splits of its job differ in their vnode range or their offset.
 */
public final class SinksKnowWhatOrdersKeys extends Invariant {
  private final Map<String, NavigableSet<Long>> barrierEpochsByLogId = new HashMap<>();
  private final Map<String, Long> highestTruncatedEpochsBySinkId = new HashMap<>();

  /** Creates the invariant. */
  public SinksKnowWhatOrdersKeys(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    for (LogState log : world.getMetadata().getLogs()) {
      getBarrierEpochs(log.getId().toString()).addAll(log.getSpec().getOrderBarrierEpochsList());
      for (SinkState sink : log.getSinks()) {
        highestTruncatedEpochsBySinkId.merge(
            sink.getId().toString(), sink.getTruncatedEpoch(log.getAllVnodes()).value(), Math::max);
      }
    }
  }

  @Override
  public void observeCheckedWrite(SimulatedSink sink, long epoch, KeyOrderRule rule) {
    long barrierEpoch =
        Objects.requireNonNullElse(getBarrierEpochs(sink.getJob().getLogId()).lower(epoch), 0L);
    require(
        rule.findUnorderedEpochs(epoch).first() == barrierEpoch + 1,
        "%s checks epoch %d against the barriers %s; expected barrier %d",
        sink.getName(),
        epoch,
        rule.barrierEpochs(),
        barrierEpoch);
    require(
        highestTruncatedEpochsBySinkId.getOrDefault(sink.getId(), 0L) >= barrierEpoch,
        "%s got epoch %d before it committed barrier %d",
        sink.getName(),
        epoch,
        barrierEpoch);
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    for (WriterAssignment writer : response.getPollAssignments().getWritersList()) {
      if (writer.getSinksList().stream().noneMatch(KeyOrderChecks::requiresKeyOrder)) {
        continue;
      }
      Set<List<Integer>> mappings = new HashSet<>();
      for (SplitState split : writer.getSplitsList()) {
        require(
            mappings.add(List.of(split.getVnodes().getStart(), split.getVnodeOffset())),
            "split %s maps keys to the same vnodes as another split",
            split.getSplitId());
      }
    }
  }

  private NavigableSet<Long> getBarrierEpochs(String logId) {
    return barrierEpochsByLogId.computeIfAbsent(logId, _ -> new TreeSet<>());
  }
}
