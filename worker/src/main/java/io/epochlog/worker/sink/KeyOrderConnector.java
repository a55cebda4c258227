package io.epochlog.worker.sink;

import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.KeyOrderChecks.Check;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.SinkSpec;

/** Creates the connections of a sink task, with the check of key order that its job selects. */
final class KeyOrderConnector {
  private KeyOrderConnector() {}

  /** Called on a connection's executor. */
  static SinkConnection createConnection(Sink sink, SinkTask task, SinkClaim claim) {
    if (!(sink instanceof KeyOrderCheckingSink checkingSink)) {
      return sink.createConnection(claim);
    }
    ReaderAssignment assignment = task.assignment();
    // Release 0.1.0 stored no requirements.
    SinkSpec spec =
        assignment.getSink().toBuilder()
            .addAllInputRequirements(sink.getInputRequirements().stream().map(Enum::name).toList())
            .build();
    Check check = KeyOrderChecks.selectCheck(assignment.getJob(), spec);
    return check == Check.SINK || check == Check.VERSION
        ? checkingSink.createCheckingConnection(claim, () -> createRule(task))
        : sink.createConnection(claim);
  }

  private static KeyOrderRule createRule(SinkTask task) {
    ReaderAssignment assignment = task.assignment();
    return new KeyOrderRule(
        assignment.getJob().getName(),
        assignment.getSink().getName(),
        task.log().getBarrierEpochs().isEmpty()
            ? assignment.getJob().getOrderBarrierEpochsList()
            : task.log().getBarrierEpochs(),
        assignment.getAcceptedOrderEpoch());
  }
}
