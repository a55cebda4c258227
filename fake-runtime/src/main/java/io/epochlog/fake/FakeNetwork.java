package io.epochlog.fake;

import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of a {@link FakeCluster}, in order and within 0.5 ms unless told otherwise.
 */
public final class FakeNetwork {
  private static final long MIN_LATENCY_NANOS = 50_000;
  private static final long MAX_LATENCY_NANOS = 500_000;

  /**
   * Random faults, as probabilities for each message.
   *
   * @param delayProbability a delayed message or a duplicate is overtaken by later messages
   */
  public record Faults(
      double dropProbability,
      double duplicateProbability,
      double delayProbability,
      Duration maxDelay) {
    public static final Faults NONE = new Faults(0, 0, 0, Duration.ZERO);
  }

  /** A request, or the reply to it, between two named nodes. */
  public record Message(String sender, String receiver, Request request, boolean isReply) {}

  /** Scripts the fate of single messages. */
  @FunctionalInterface
  public interface Interceptor {
    /** Returns the message's additional delay, or null to drop it. */
    @Nullable Duration interceptMessage(Message message);
  }

  /** Sees every response as its server produces it. */
  @FunctionalInterface
  public interface Observer {
    /** {@code failure} is the handler's exception behind an error response. */
    void observeResponse(
        FakeNode server, Request request, Response response, @Nullable Throwable failure);
  }

  private final FakeCluster cluster;
  private final RandomGenerator random;
  private final Map<String, FakeEndpoint> listenersByAddress = new HashMap<>();
  private Faults faults = Faults.NONE;
  private Interceptor interceptor = message -> Duration.ZERO;
  private Observer observer = (server, request, response, failure) -> {};

  FakeNetwork(FakeCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  public void setFaults(Faults faults) {
    this.faults = faults;
  }

  public void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  public void setObserver(Observer observer) {
    this.observer = observer;
  }

  void bindAddress(String address, FakeEndpoint endpoint) {
    listenersByAddress.put(address, endpoint);
  }

  @Nullable FakeEndpoint findListener(String address) {
    return listenersByAddress.get(address);
  }

  /** Deferred to a task of its own, because a future would swallow the observer's exception. */
  void notifyObserver(
      FakeNode server, Request request, Response response, @Nullable Throwable failure) {
    cluster.scheduleAt(0, null, () -> observer.observeResponse(server, request, response, failure));
  }

  private boolean drawFault(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Short delays are the most frequent, because they race with the most messages. */
  private long drawDelayNanos() {
    return (long) (StrictMath.pow(random.nextDouble(), 3) * (double) faults.maxDelay().toNanos());
  }

  /** Keeps the messages of each direction in order, apart from faults. */
  final class Connection {
    private long lastRequestNanos;
    private long lastReplyNanos;

    void sendRequest(FakeNode from, FakeNode to, Request request, FakeLoop loop, Runnable arrival) {
      lastRequestNanos = Math.max(lastRequestNanos, drawArrivalNanos());
      Message message = new Message(from.getName(), to.getName(), request, false);
      sendMessage(message, lastRequestNanos, loop, arrival);
    }

    void sendReply(FakeNode from, FakeNode to, Request request, FakeLoop loop, Runnable arrival) {
      lastReplyNanos = Math.max(lastReplyNanos, drawArrivalNanos());
      Message message = new Message(from.getName(), to.getName(), request, true);
      sendMessage(message, lastReplyNanos, loop, arrival);
    }

    private long drawArrivalNanos() {
      return cluster.getNanoTime() + random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
    }

    private void sendMessage(Message message, long arrivalNanos, FakeLoop loop, Runnable arrival) {
      Duration scriptedDelay = interceptor.interceptMessage(message);
      if (scriptedDelay == null || drawFault(faults.dropProbability())) {
        return;
      }
      long dueNanos = arrivalNanos + scriptedDelay.toNanos();
      long delayNanos = drawFault(faults.delayProbability()) ? drawDelayNanos() : 0;
      loop.scheduleAt(dueNanos + delayNanos, arrival);
      if (!message.isReply() && drawFault(faults.duplicateProbability())) {
        loop.scheduleAt(dueNanos + drawDelayNanos(), arrival);
      }
    }
  }
}
