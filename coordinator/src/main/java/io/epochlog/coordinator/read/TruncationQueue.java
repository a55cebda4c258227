package io.epochlog.coordinator.read;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RpcError;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the truncations of one sink. They share the periodic background entry, unless the
 * sink's tasks wait for them at an order barrier.
 *
 * @param onBarrierPassed runs once later epochs have become readable
 */
record TruncationQueue(
    LogState log, SinkState sink, CommandQueue commands, Runnable onBarrierPassed) {
  /** Returns why a truncation contradicts the log, or an empty string after any other outcome. */
  static String describeRefusal(@Nullable Throwable failure) {
    RpcError refusal =
        failure == null
            ? RpcError.getDefaultInstance()
            : RpcException.convertFailure(failure).getError();
    return refusal.getCode() == ErrorCode.INVALID_ARGUMENT ? refusal.getMessage() : "";
  }

  /** Replicates {@code truncation}, at once if {@code isUrgent} or if it reaches the barrier. */
  CompletableFuture<CommandResult> submitTruncation(Truncate truncation, boolean isUrgent) {
    Command.Builder command = Command.newBuilder().setTruncate(truncation);
    long barrierEpoch = OrderBarriers.getLastReadableEpoch(log, sink);
    boolean reachesBarrier =
        barrierEpoch < log.getCommittedEpoch().value()
            && truncation.getPoints().getEpochsList().stream()
                .allMatch(epoch -> epoch >= barrierEpoch);
    return (isUrgent || reachesBarrier
            ? commands.submitBatched(command)
            : commands.deferCommand(command))
        .whenComplete(
            (_, failure) -> {
              if (failure == null
                  && reachesBarrier
                  && OrderBarriers.getLastReadableEpoch(log, sink) > barrierEpoch) {
                onBarrierPassed.run();
              }
            });
  }
}
