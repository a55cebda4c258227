package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A pending warm-up keeps a member from being ready, so a rolling restart waits for it. */
class WarmUpSchedulerTest {
  private final ScriptedCoordinator member = new ScriptedCoordinator(job -> job);
  private final FakeCluster cluster = new FakeCluster(2);
  private final FakeNode node = cluster.createNode("member");
  private final WarmUpScheduler scheduler =
      new WarmUpScheduler(node, node.createEndpoint("main").getLoop(), member.getCoordinator());

  @Test
  void followerOfASmallClusterIsReadyAtOnce() {
    member.getCoordinator().stopLeading();

    assertThat(scheduler.isPending()).isFalse();
  }

  @Test
  void followerOfALargeClusterIsReadyOnlyAfterItsWarmUp() {
    for (int index = 1; index < 16; index++) {
      SubmitJobRequest.Builder submission =
          SubmitJobRequest.newBuilder()
              .setLogId(new UUID(1, index).toString())
              .setJob(member.getJob().getSpec().toBuilder().setName("job" + index))
              .addSplitIds("a");
      submission
          .addSinksBuilder()
          .setSinkId(new UUID(2, index).toString())
          .getSpecBuilder()
          .setName("sink")
          .setShardCount(1)
          .setMaxConnections(1);
      member.call(Request.newBuilder().setSubmitJob(submission));
    }
    assertThat(scheduler.isPending()).as("the leader is warm").isFalse();
    member.getCoordinator().stopLeading();
    assertThat(scheduler.isPending()).isTrue();

    scheduler.start();

    assertThat(cluster.runUntil(() -> !scheduler.isPending(), Duration.ofMinutes(5))).isTrue();
  }
}
