package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends administrative commands with a {@link CommandIdentity}. A command takes effect at most
 * once, never after a later command, and only on the job and the sink that had its names when it
 * was first sent. Confined to the loop of its client.
 */
public final class CommandSender {
  /** The number of applied commands whose repetition the coordinator recognizes. */
  public static final int RECORDED_COMMAND_COUNT = 1000;

  private static final Duration RETENTION_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Request NAMES_REQUEST =
      Request.newBuilder()
          .setGetJobCatalog(GetJobCatalogRequest.newBuilder().setNamesOnly(true))
          .build();

  /**
   * How a command waits while it is refused with {@link ErrorCode#RETENTION_PENDING}.
   *
   * @param listener receives the reason of each refusal that is followed by another attempt
   */
  public record RetentionWait(Duration timeout, Consumer<String> listener) {
    /** Fails at the first refusal. */
    public static final RetentionWait NONE = new RetentionWait(Duration.ZERO, reason -> {});
  }

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final RandomGenerator random;

  /** Creates a sender that uses {@code coordinator} and {@code random} on {@code loop}. */
  public CommandSender(EventLoop loop, CoordinatorClient coordinator, RandomGenerator random) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.random = random;
  }

  /**
   * Like {@link CoordinatorClient#call}. After a timeout the command may still take effect, until
   * the cluster has decided any other command.
   */
  public CompletableFuture<Response> sendCommand(
      Request request, Duration timeout, RetentionWait wait) {
    Submission submission = new Submission(request, timeout, wait);
    submission.startRound();
    return submission.result;
  }

  /** One command. Each round lasts until the coordinator has applied or refused it. */
  private final class Submission {
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final long startNanos = loop.getNanoTime();
    private final Request request;
    private final CommandSubject subject;
    private final Duration timeout;
    private final RetentionWait wait;
    private @Nullable List<String> subjectIds;
    private long roundStartNanos;

    Submission(Request request, Duration timeout, RetentionWait wait) {
      this.request = request;
      this.subject = CommandSubject.findSubject(request);
      this.timeout = timeout;
      this.wait = wait;
    }

    void startRound() {
      roundStartNanos = loop.getNanoTime();
      sendAttempt(Long.MAX_VALUE);
    }

    /** {@code conflictCount} is the count of the attempt that has met a conflict, if any has. */
    private void sendAttempt(long conflictCount) {
      coordinator
          .call(NAMES_REQUEST, getRemainingTime())
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  result.completeExceptionally(RpcException.convertFailure(failure));
                } else if (checkCatalog(response.getGetJobCatalog(), conflictCount)) {
                  sendRequest(response.getGetJobCatalog().getCommandCount());
                }
              });
    }

    /** Fails the command and returns false if it must not be sent against {@code catalog}. */
    private boolean checkCatalog(GetJobCatalogResponse catalog, long conflictCount) {
      List<String> ids = subject.findIds(catalog);
      if (catalog.getCommandCount() - conflictCount > RECORDED_COMMAND_COUNT) {
        result.completeExceptionally(
            new RpcException(
                ErrorCode.TIMEOUT,
                "the outcome of the command is unknown, because more than %d others have followed it"
                    .formatted(RECORDED_COMMAND_COUNT)));
      } else if (subjectIds != null && !subjectIds.equals(ids)) {
        result.completeExceptionally(
            new RpcException(
                ErrorCode.FAILED_PRECONDITION,
                "another command has removed or created %s meanwhile, so this one has had no effect"
                    .formatted(subject)));
      }
      subjectIds = ids;
      return !result.isDone();
    }

    private void sendRequest(long commandCount) {
      CommandIdentity.Builder identity =
          CommandIdentity.newBuilder()
              .setCommandId(random.nextLong(1, Long.MAX_VALUE))
              .setObservedCommandCount(commandCount);
      coordinator
          .call(request.toBuilder().setCommandIdentity(identity).build(), getRemainingTime())
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  result.complete(response);
                } else {
                  handleFailure(RpcException.convertFailure(failure), commandCount);
                }
              });
    }

    private void handleFailure(RpcException failure, long commandCount) {
      if (failure.getCode() == ErrorCode.COMMAND_CONFLICT && !getRemainingTime().isZero()) {
        sendAttempt(commandCount);
      } else if (failure.getCode() == ErrorCode.RETENTION_PENDING
          && loop.getNanoTime() - startNanos < wait.timeout().toNanos()) {
        wait.listener().accept(failure.getError().getMessage());
        loop.schedule(RETENTION_POLL_INTERVAL, this::startRound);
      } else {
        result.completeExceptionally(failure);
      }
    }

    private Duration getRemainingTime() {
      return Duration.ofNanos(
          Math.max(0, timeout.toNanos() - (loop.getNanoTime() - roundStartNanos)));
    }
  }
}
