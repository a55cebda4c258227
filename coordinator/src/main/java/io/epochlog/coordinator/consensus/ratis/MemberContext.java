package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.election.VoteGuard;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.proto.NodeVersion;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * What the parts of one run of a member share.
 *
 * @param bootId random, and new at every start
 * @param loop the loop of the coordinator's server
 * @param ownVersion what this member advertises now; thread-safe
 * @param peerVersions the version in each peer's last response; thread-safe
 */
public record MemberContext(
    Membership membership,
    long bootId,
    EventLoop loop,
    VoteGuard voteGuard,
    Supplier<NodeVersion> ownVersion,
    Map<NodeId, NodeVersion> peerVersions) {
  /** Creates the context of a new run. */
  public static MemberContext create(Membership membership, NodeRuntime runtime, EventLoop loop) {
    return new MemberContext(
        membership,
        runtime.createRandom().nextLong(),
        loop,
        new VoteGuard(runtime.createRandom()),
        runtime::describeNode,
        new ConcurrentHashMap<>());
  }
}
