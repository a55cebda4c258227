package io.epochlog.simulation.raft;

import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.simulation.model.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies one lasting fault to a healthy group, and holds the group to its deadlines. */
final class DegradedLeadership {
  private static final Logger LOG = LoggerFactory.getLogger(DegradedLeadership.class);

  /** Leaves a checkpoint half a second of its 3 s. */
  private static final Duration MAX_INTERRUPTION = Duration.ofMillis(2500);

  private static final Duration MOVE_DEADLINE = Duration.ofSeconds(9);

  private static final int MTU_BYTES = 1500;

  private enum Kind {
    KILLED,
    FROZEN,
    DELAYED,
    LOSSY,
    RARELY_LOSSY,
    STARVED,
    FLAPPING,
    SLOW_DISK,
    STALLED_DISK,
    CUT_FROM_COORDINATORS,
    CUT_FROM_WORKERS,
    CUT_FROM_BLOB_NODES,
    EVERY_DISK_SLOW,
    /** Whichever member leads is slow. */
    HEAVY_LOAD,
    /** Each member is cut from its own random half of the nodes. */
    PARTIAL_VIEWS
  }

  private final RaftGroupModel group;
  private final FakeCluster cluster;
  private final Draws draws;
  private final List<HeartbeatClient> clients = new ArrayList<>();

  /** Starts the workers and blob nodes. */
  DegradedLeadership(RaftGroupModel group) {
    this.group = group;
    cluster = group.world.getCluster();
    draws = group.world.getDraws();
    for (boolean isWorker : List.of(true, false)) {
      for (int number = draws.drawInt(isWorker ? 1 : 3, 8); number > 0; number--) {
        clients.add(new HeartbeatClient(group, isWorker, number));
      }
    }
    group.registeredNodeCounts =
        NodeCounts.newBuilder()
            .setWorkerCount(listClients(client -> client.isWorker).size())
            .setBlobNodeCount(listClients(client -> !client.isWorker).size())
            .build();
  }

  void checkOneFault() {
    Kind kind = draws.drawElement(List.of(Kind.values()));
    RaftHost leader = group.getLeader();
    RaftHost host = draws.drawChance(0.7) ? leader : draws.drawElement(group.hosts);
    boolean hasOneHost = kind.compareTo(Kind.EVERY_DISK_SLOW) < 0;
    int maxElectionCount =
        group.getElectionCount()
            + switch (kind) {
              case EVERY_DISK_SLOW -> 0;
              case HEAVY_LOAD -> 1;
              case PARTIAL_VIEWS -> 2;
              default -> host.equals(leader) ? 1 : 0;
            };
    String fault = kind + (hasOneHost ? " of " + host.id : "");
    LOG.info("LASTING FAULT {}, while {} leads", fault, leader.id);
    applyFault(kind, host);
    long startNanos = cluster.getNanoTime();
    Duration duration = Duration.ofSeconds(draws.drawChance(0.02) ? 600 : 30);
    while (cluster.getNanoTime() - startNanos < duration.toNanos()
        && group.world.getViolation() == null) {
      cluster.runUntil(() -> false, Duration.ofMillis(50));
      if (group.getElectionCount() > maxElectionCount) {
        group.world.recordViolation("LeadershipIsStable: too many elections after " + fault);
      } else if (hasOneHost
          && host.equals(group.getLeader())
          && cluster.getNanoTime() - startNanos > MOVE_DEADLINE.toNanos()) {
        group.world.recordViolation("DegradedMemberDoesNotLead: " + fault);
      } else if (cluster.getNanoTime() - Math.max(startNanos, getLastServiceNanos(kind))
          > MAX_INTERRUPTION.toNanos()) {
        group.world.recordViolation("LeaderServesAllNodes: no commit or no answer after " + fault);
      }
    }
  }

  void checkLossyLeader(double lossFraction) {
    RaftHost leader = group.getLeader();
    setConditions(leader, Duration.ZERO, lossFraction);
    if (!cluster.runUntil(() -> !leader.equals(group.getLeader()), MOVE_DEADLINE)) {
      group.world.recordViolation("DegradedMemberDoesNotLead: a loss of " + lossFraction);
    }
  }

  void checkLeaderThatDropsLargePackets() {
    RaftHost leader = group.getLeader();
    boolean outbound = draws.drawChance(0.5);
    cluster
        .getNetwork()
        .setInterceptor(
            message ->
                message.byteCount() > MTU_BYTES
                        && leader
                            .id
                            .value()
                            .equals(outbound ? message.sender() : message.receiver())
                    ? null
                    : Duration.ZERO);
    if (!cluster.runUntil(() -> !leader.equals(group.getLeader()), MAX_INTERRUPTION)) {
      group.world.recordViolation("DegradedMemberDoesNotLead: it drops large packets");
    }
  }

  void checkGroupThatDropsLargePackets() {
    int electionCount = group.getElectionCount();
    cluster
        .getNetwork()
        .setInterceptor(message -> message.byteCount() > MTU_BYTES ? null : Duration.ZERO);
    if (cluster.runUntil(() -> group.getElectionCount() > electionCount, MOVE_DEADLINE)) {
      group.world.recordViolation("LeadershipIsStable: every link drops large packets");
    }
  }

  void checkSuccessorWithSlowConfirmation() {
    int maxElectionCount = group.getElectionCount() + 1;
    group.confirmationNanos = cluster.getNanoTime() + Duration.ofSeconds(4).toNanos();
    group.getLeader().getProcess().node.close();
    if (cluster.runUntil(() -> group.getElectionCount() > maxElectionCount, MOVE_DEADLINE)) {
      group.world.recordViolation("LeadershipIsStable: the successor holds the heartbeats");
    }
  }

  /** One message from each node takes the successor up to 2.4 s. */
  void checkOverloadedSuccessor() {
    int maxElectionCount = group.getElectionCount() + 1;
    RaftHost predecessor = group.getLeader();
    predecessor.getProcess().node.close();
    cluster.runUntil(() -> group.getElectionCount() == maxElectionCount, MAX_INTERRUPTION);
    Duration messageTime = draws.drawMillis(200, 2400).dividedBy(clients.size());
    group.getLeader().getProcess().node.setServerMessageTime(messageTime);
    if (cluster.runUntil(
        () -> group.getElectionCount() > maxElectionCount, Duration.ofSeconds(40))) {
      group.world.recordViolation("LeadershipIsStable: each message takes " + messageTime);
    }
  }

  /** Returns the time since which the leader has committed an entry and answered every node. */
  private long getLastServiceNanos(Kind kind) {
    return clients.stream()
        .filter(_ -> kind != Kind.PARTIAL_VIEWS)
        .mapToLong(HeartbeatClient::getLastAnswerNanos)
        .reduce(group.getLastCommitNanos(), Math::min);
  }

  private void applyFault(Kind kind, RaftHost host) {
    FakeNode node = host.getProcess().node;
    List<String> coordinators = group.hosts.stream().map(peer -> peer.id.value()).toList();
    switch (kind) {
      case KILLED -> node.close();
      case FROZEN -> node.freeze();
      case DELAYED -> setConditions(host, draws.drawMillis(40, 200), 0);
      case LOSSY -> setConditions(host, Duration.ZERO, draws.drawInt(10, 20) / 100.0);
      case RARELY_LOSSY -> setConditions(host, Duration.ZERO, draws.drawInt(3, 9) / 100.0);
      case STARVED ->
          repeatFault(
              () -> {
                node.freeze();
                return node::resume;
              },
              190,
              10);
      case FLAPPING -> {
        List<String> peers =
            Stream.concat(coordinators.stream(), listClients(_ -> true).stream()).toList();
        repeatFault(
            () -> cutLinks(host, peers), draws.drawInt(1500, 4000), draws.drawInt(1000, 8000));
      }
      case SLOW_DISK -> host.writeDelay = draws.drawMillis(100, 600);
      case STALLED_DISK -> host.writeDelay = Duration.ofHours(1);
      case CUT_FROM_COORDINATORS -> cutLinks(host, coordinators);
      case CUT_FROM_WORKERS -> cutLinks(host, listClients(client -> client.isWorker));
      case CUT_FROM_BLOB_NODES -> cutLinks(host, listClients(client -> !client.isWorker));
      case EVERY_DISK_SLOW -> {
        int millis = draws.drawInt(400, 900);
        group.hosts.forEach(
            each -> each.writeDelay = Duration.ofMillis(draws.drawInt(millis, millis + 100)));
      }
      case HEAVY_LOAD -> group.leaderWriteDelay = draws.drawMillis(100, 600);
      case PARTIAL_VIEWS ->
          group.hosts.forEach(each -> cutLinks(each, listClients(_ -> draws.drawChance(0.5))));
    }
  }

  private List<String> listClients(Predicate<HeartbeatClient> condition) {
    return clients.stream().filter(condition).map(client -> client.name).toList();
  }

  private void setConditions(RaftHost host, Duration delay, double lossProbability) {
    cluster
        .getNetwork()
        .setConditions(
            host.id.value(),
            new FakeNetwork.LinkConditions(Long.MAX_VALUE, delay, lossProbability));
  }

  /** Cuts the links in one random direction, until the result is run. */
  private Runnable cutLinks(RaftHost host, List<String> peers) {
    boolean outbound = draws.drawChance(0.5);
    String name = host.id.value();
    List<Runnable> repairs =
        peers.stream()
            .map(
                peer ->
                    cluster.getNetwork().cutLink(outbound ? name : peer, outbound ? peer : name))
            .toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private void repeatFault(Supplier<Runnable> fault, int faultMillis, int pauseMillis) {
    cluster.schedule(Duration.ofMillis(faultMillis), fault.get());
    cluster.schedule(
        Duration.ofMillis((long) faultMillis + pauseMillis),
        () -> repeatFault(fault, faultMillis, pauseMillis));
  }
}
