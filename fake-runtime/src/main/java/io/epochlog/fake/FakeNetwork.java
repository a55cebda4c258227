package io.epochlog.fake;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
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
  private static final long RETRANSMISSION_NANOS = 200_000_000;

  /** A message of up to one packet passes the large ones of other connections. */
  private static final int PACKET_BYTES = 1500;

  private static final long MAX_PACKET_WAIT_NANOS = 50_000_000;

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

  /**
   * The link between one host and all others. Each direction has these conditions.
   *
   * @param bytesPerSecond the bandwidth that the host's connections share
   * @param lossProbability the probability that a message waits for a retransmission timeout
   */
  public record LinkConditions(long bytesPerSecond, Duration delay, double lossProbability) {
    public static final LinkConditions NONE = new LinkConditions(Long.MAX_VALUE, Duration.ZERO, 0);
  }

  private record Route(String sender, String receiver) {}

  /** A request, or the reply to it, between two named nodes. */
  public record Message(
      String sender, String receiver, Request request, boolean isReply, long byteCount) {
    /** Returns whether the request has the type {@code body}, or carries a call of that type. */
    public boolean hasBody(Request.BodyCase body) {
      return request.getBodyCase() == body
          || request.getExchange().getCallsList().stream()
              .anyMatch(call -> call.getRequest().getBodyCase() == body);
    }
  }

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
        FakeNode server,
        Request request,
        long arrivalNanos,
        Response response,
        @Nullable Throwable failure);
  }

  private final FakeCluster cluster;
  private final RandomGenerator random;
  private final Map<String, FakeEndpoint> listenersByAddress = new HashMap<>();
  private final Multiset<Route> cutRoutes = HashMultiset.create();
  private final Map<Route, Long> segmentStartNanos = new HashMap<>();
  private final Map<String, Link> outboundLinks = new HashMap<>();
  private final Map<String, Link> inboundLinks = new HashMap<>();
  private Faults faults = Faults.NONE;
  private Interceptor interceptor = message -> Duration.ZERO;
  private Observer observer = (server, request, arrivalNanos, response, failure) -> {};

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

  /** Drops what {@code sender} sends to {@code receiver}, until the returned action runs. */
  public Runnable cutLink(String sender, String receiver) {
    Route route = new Route(sender, receiver);
    if (cutRoutes.add(route, 1) == 0) {
      segmentStartNanos.put(route, cluster.getNanoTime());
    }
    return () -> cutRoutes.remove(route);
  }

  /** Returns whether messages from {@code sender} to {@code receiver} are dropped. */
  public boolean isCut(String sender, String receiver) {
    return !cutRoutes.isEmpty() && cutRoutes.contains(new Route(sender, receiver));
  }

  /** Replaces the conditions of a host's link. They outlast a restart of its process. */
  public void setConditions(String nodeName, LinkConditions conditions) {
    outboundLinks.put(nodeName, new Link(conditions));
    inboundLinks.put(nodeName, new Link(conditions));
  }

  /** Queues {@code byteCount} bytes on both hosts' links, and returns the time that they add. */
  public long computeTransferNanos(String sender, String receiver, long byteCount) {
    Link outbound = outboundLinks.get(sender);
    Link inbound = inboundLinks.get(receiver);
    return (outbound == null ? 0 : outbound.queueMessage(byteCount))
        + (inbound == null ? 0 : inbound.queueMessage(byteCount));
  }

  /** Returns how long a route has been cut, or 0 if it is not cut. */
  long getSegmentEndNanos(String sender, String receiver) {
    return isCut(sender, receiver)
        ? cluster.getNanoTime() - segmentStartNanos.getOrDefault(new Route(sender, receiver), 0L)
        : 0;
  }

  /** Returns the cluster's time, without the origin of any node's clock. */
  long getNanoTime() {
    return cluster.getNanoTime();
  }

  void bindAddress(String address, FakeEndpoint endpoint) {
    listenersByAddress.put(address, endpoint);
  }

  @Nullable FakeEndpoint findListener(String address) {
    return listenersByAddress.get(address);
  }

  /**
   * Shows the outcome of a request to the observer, and returns its response. The observer runs in
   * a task of its own, because a future would swallow its exception.
   */
  public Response notifyObserver(
      FakeNode server,
      Request request,
      long arrivalNanos,
      Reply reply,
      @Nullable Throwable failure) {
    Response response =
        failure == null
            ? reply.response()
            : Response.newBuilder()
                .setError(RpcException.convertFailure(failure).getError())
                .build();
    cluster.scheduleAt(
        0, null, () -> observer.observeResponse(server, request, arrivalNanos, response, failure));
    return response;
  }

  private boolean drawFault(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Short delays are the most frequent, because they race with the most messages. */
  private long drawDelayNanos() {
    return (long) (StrictMath.pow(random.nextDouble(), 3) * (double) faults.maxDelay().toNanos());
  }

  /** One direction of a host's link. */
  private final class Link {
    private final LinkConditions conditions;
    private long idleAtNanos;

    Link(LinkConditions conditions) {
      this.conditions = conditions;
    }

    long queueMessage(long byteCount) {
      long waitNanos = Math.max(0, idleAtNanos - cluster.getNanoTime());
      long sendNanos = byteCount * 1_000_000_000 / conditions.bytesPerSecond();
      idleAtNanos = cluster.getNanoTime() + waitNanos + sendNanos;
      return (byteCount <= PACKET_BYTES ? Math.min(waitNanos, MAX_PACKET_WAIT_NANOS) : waitNanos)
          + sendNanos
          + conditions.delay().toNanos()
          + (drawFault(conditions.lossProbability()) ? RETRANSMISSION_NANOS : 0);
    }
  }

  /** Keeps the messages of each direction in order, apart from faults. */
  final class Connection {
    private long lastRequestNanos;
    private long lastReplyNanos;

    /** Returns false if the message is dropped. */
    boolean queueMessage(Message message, FakeLoop loop, Runnable arrival) {
      long arrivalNanos =
          cluster.getNanoTime()
              + random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS)
              + computeTransferNanos(message.sender(), message.receiver(), message.byteCount());
      if (message.isReply()) {
        lastReplyNanos = Math.max(lastReplyNanos, arrivalNanos);
        return sendMessage(message, lastReplyNanos, loop, arrival);
      }
      lastRequestNanos = Math.max(lastRequestNanos, arrivalNanos);
      return sendMessage(message, lastRequestNanos, loop, arrival);
    }

    private boolean sendMessage(
        Message message, long arrivalNanos, FakeLoop loop, Runnable arrival) {
      Duration scriptedDelay = interceptor.interceptMessage(message);
      if (scriptedDelay == null
          || isCut(message.sender(), message.receiver())
          || drawFault(faults.dropProbability())) {
        return false;
      }
      long dueNanos = arrivalNanos + scriptedDelay.toNanos();
      long delayNanos = drawFault(faults.delayProbability()) ? drawDelayNanos() : 0;
      loop.scheduleAt(dueNanos + delayNanos, arrival);
      if (!message.isReply() && drawFault(faults.duplicateProbability())) {
        loop.scheduleAt(dueNanos + drawDelayNanos(), arrival);
      }
      return true;
    }
  }
}
