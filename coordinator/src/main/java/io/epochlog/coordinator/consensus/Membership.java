package io.epochlog.coordinator.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.core.id.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;

/**
 * The members of the group and their addresses. The ids are fixed while the group runs. The
 * addresses are not replicated, so each member's configuration may change them.
 */
public record Membership(NodeId self, ImmutableSortedMap<NodeId, String> addresses) {
  /** Checks that {@code self} is a member. */
  public Membership {
    Preconditions.checkArgument(
        addresses.containsKey(self),
        "node_id %s is not among the coordinators %s; add it to cluster.coordinators",
        self,
        addresses.keySet());
  }

  public int getMajorityCount() {
    return addresses.size() / 2 + 1;
  }

  /** Returns every member except this one. */
  public List<NodeId> getPeers() {
    return addresses.keySet().stream().filter(member -> !member.equals(self)).toList();
  }

  public String getAddress(NodeId member) {
    return Objects.requireNonNull(addresses.get(member));
  }

  /** Returns an id that differs between any two sets of member ids. */
  public UUID computeGroupId() {
    return UUID.nameUUIDFromBytes(addresses.keySet().toString().getBytes(UTF_8));
  }

  public RaftGroup createRatisGroup() {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(computeGroupId()),
        addresses.keySet().stream()
            .map(member -> RaftPeer.newBuilder().setId(member.value()).build())
            .toList());
  }
}
