package io.epochlog.simulation.raft;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.simulation.model.World;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hosts of one group, and Raft's safety properties, which hold across all their disks. */
final class RaftGroupModel {
  final World world;
  final List<RaftHost> hosts = new ArrayList<>();
  final ImmutableSortedMap<NodeId, String> addresses;

  /** What a member's writes take in addition while it leads, as a heavy load would cause. */
  Duration leaderWriteDelay = Duration.ZERO;

  /** Until then a leader holds the workers' heartbeats, as it does for a slow confirmation. */
  long confirmationNanos;

  NodeCounts registeredNodeCounts = NodeCounts.getDefaultInstance();

  private final Map<Long, MemberProcess> leadersByTerm = new HashMap<>();
  private final List<RaftDisk.Entry> committedEntries = new ArrayList<>();
  private final List<Object> messages = new ArrayList<>();
  private @Nullable RaftHost lastCommitter;
  private long lastCommitNanos;

  RaftGroupModel(World world, int memberCount) {
    this.world = world;
    ImmutableSortedMap.Builder<NodeId, String> builder = ImmutableSortedMap.naturalOrder();
    for (int number = 1; number <= memberCount; number++) {
      hosts.add(new RaftHost(this, new NodeId("coordinator-" + number)));
      builder.put(hosts.getLast().id, hosts.getLast().id.value() + ":1");
    }
    addresses = builder.buildOrThrow();
  }

  int getMajorityCount() {
    return hosts.size() / 2 + 1;
  }

  void recordLeader(long term, MemberProcess leader) {
    if (leadersByTerm.put(term, leader) != null) {
      world.recordViolation(
          "OneLeaderPerTerm: %s is the second leader of term %d".formatted(leader.host.id, term));
    }
  }

  /** Records that {@code leader} has committed its entries from {@code startIndex} on. */
  void recordCommit(RaftHost leader, int startIndex, int entryCount) {
    lastCommitter = leader;
    lastCommitNanos = world.getCluster().getNanoTime();
    for (int index = startIndex; index < entryCount; index++) {
      RaftDisk.Entry entry = leader.disk.entries.get(index);
      if (index == committedEntries.size()) {
        committedEntries.add(entry);
      } else if (!committedEntries.get(index).equals(entry)) {
        world.recordViolation(
            "CommitsAreDurable: %s replaced the committed entry %d".formatted(leader.id, index));
      }
    }
  }

  /** Returns the host that committed last, or any before the first commit. */
  RaftHost getLeader() {
    return lastCommitter == null ? hosts.getFirst() : lastCommitter;
  }

  int getElectionCount() {
    return leadersByTerm.size();
  }

  long getLastCommitNanos() {
    return lastCommitNanos;
  }

  /** Returns a payload that refers to {@code message}, which saves the model a wire format. */
  ByteBuf encodeMessage(Object message) {
    messages.add(message);
    return Unpooled.copyInt(messages.size() - 1);
  }

  /** Releases {@code payload}. */
  Object decodeMessage(ByteBuf payload) {
    Object message = messages.get(payload.readInt());
    payload.release();
    return message;
  }
}
