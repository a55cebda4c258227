package io.epochlog.system.faults;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.tls.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws rounds of simultaneous faults from a seed, within the fault model: a round loses the data
 * of at most two blob disks and of a minority of the coordinator disks.
 */
final class FaultSchedule {
  private static final int MAX_ROUND_SIZE = 5;
  private static final int MAX_DELAY_MILLIS = 2_000;

  private final RandomGenerator random;
  private final List<LocalNode> nodes;

  /** Every kind occurs once before any occurs again, so that a short run has many kinds. */
  private final List<FaultKind> remainingKinds = new ArrayList<>();

  FaultSchedule(long seed, List<LocalNode> nodes) {
    this.random = new SplittableRandom(seed);
    this.nodes = nodes;
  }

  /** Returns faults on disjoint nodes, apart from the sink's. */
  List<Fault> drawRound() {
    if (remainingKinds.isEmpty()) {
      Stream.of(FaultKind.values())
          .filter(kind -> kind.getTarget() != FaultKind.Target.SINK)
          .forEach(remainingKinds::add);
      remainingKinds.addAll(List.of(FaultKind.KILL, FaultKind.KILL, FaultKind.FREEZE));
      Collections.shuffle(remainingKinds, random);
    }
    List<LocalNode> freeNodes = new ArrayList<>(nodes);
    Collections.shuffle(freeNodes, random);
    List<Fault> round = new ArrayList<>();
    int size = random.nextInt(2, MAX_ROUND_SIZE + 1);
    for (FaultKind kind : List.copyOf(remainingKinds)) {
      FaultKind.Target target = kind.getTarget();
      int nodeCount = drawNodeCount(target);
      List<LocalNode> targets =
          freeNodes.stream()
              .filter(node -> target.acceptsRole(node.getRole()))
              .limit(nodeCount)
              .toList();
      boolean exceedsModel =
          target.losesData()
              && round.stream().anyMatch(other -> other.kind().getTarget() == target);
      if (round.size() < size && targets.size() == nodeCount && !exceedsModel) {
        remainingKinds.remove(kind);
        freeNodes.removeAll(targets);
        // One fault in eight outlasts the 10 s after which replicas and phases are replaced.
        round.add(createFault(kind, targets, MAX_DELAY_MILLIS, random.nextInt(8) == 0 ? 14 : 4));
      }
    }
    return round;
  }

  /** Returns a fault of the sink, which is long enough to leave a backlog for other faults. */
  Fault drawSinkFault() {
    List<FaultKind> kinds =
        Stream.of(FaultKind.values())
            .filter(kind -> kind.getTarget() == FaultKind.Target.SINK)
            .toList();
    return createFault(kinds.get(random.nextInt(kinds.size())), List.of(), 12_000, 25);
  }

  private int drawNodeCount(FaultKind.Target target) {
    return switch (target) {
      case NO_NODE, SINK -> 0;
      case ALL_NODES -> nodes.size();
      case BLOB_DISKS -> random.nextInt(3) == 0 ? 1 : 2;
      case ANY_NODE, NODE_WITH_DISK, BLOB_NODE_OR_WORKER -> 1;
      case ALL_COORDINATORS -> countCoordinators();
      case COORDINATOR_DISK -> countCoordinators() / 2;
    };
  }

  private int countCoordinators() {
    return (int) nodes.stream().filter(node -> node.getRole() == Role.COORDINATOR).count();
  }

  private Fault createFault(
      FaultKind kind, List<LocalNode> targets, int maxDelayMillis, int maxDurationSeconds) {
    return new Fault(
        kind,
        targets,
        Duration.ofMillis(random.nextInt(maxDelayMillis)),
        Duration.ofMillis(random.nextInt(200, 1_000 * maxDurationSeconds)),
        random.nextLong());
  }
}
