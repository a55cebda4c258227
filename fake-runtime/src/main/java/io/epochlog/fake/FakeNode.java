package io.epochlog.fake;

import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One run of a process in a {@link FakeCluster}. Its monotonic clock has a random origin. */
public final class FakeNode implements NodeRuntime {
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 58;

  private final FakeCluster cluster;
  private final String name;
  private final SplittableRandom random;
  private final long clockOriginNanos;
  private final CountingAllocator allocator = new CountingAllocator();
  private final List<FakeEndpoint> endpoints = new ArrayList<>();
  private final List<FakeCluster.Event> deferredEvents = new ArrayList<>();
  private int processorCount = 2;
  private long maxTaskDelayNanos = 100_000;
  private long wallClockOffsetMillis;
  private long freezeNanos;
  private boolean frozen;
  private boolean stopped;

  FakeNode(FakeCluster cluster, String name, SplittableRandom random) {
    this.cluster = cluster;
    this.name = name;
    this.random = random;
    this.clockOriginNanos = random.nextLong(-MAX_CLOCK_ORIGIN_NANOS, MAX_CLOCK_ORIGIN_NANOS);
  }

  public String getName() {
    return name;
  }

  @Override
  public Endpoint createEndpoint(String endpointName) {
    FakeEndpoint endpoint = new FakeEndpoint(this);
    endpoints.add(endpoint);
    return endpoint;
  }

  @Override
  public TaskExecutor createExecutor(String executorName, int threadCount) {
    return new FakeExecutor(this, threadCount);
  }

  @Override
  public RandomGenerator createRandom() {
    return random.split();
  }

  @Override
  public ByteBufAllocator createAllocator() {
    return allocator;
  }

  @Override
  public int getProcessorCount() {
    return processorCount;
  }

  public void setProcessorCount(int processorCount) {
    this.processorCount = processorCount;
  }

  /** Sets the limit of the random time that an executor's thread takes before each task. */
  public void setMaxTaskDelay(Duration delay) {
    maxTaskDelayNanos = delay.toNanos();
  }

  /** Sets the CPU time that the loop of the first endpoint takes for each arriving message. */
  public void setServerMessageTime(Duration cpuTime) {
    getServerBacklog().setMessageNanos(cpuTime.toNanos());
  }

  /** Returns the CPU time that {@link #setServerMessageTime} has caused. */
  public long getProcessNanos() {
    return getServerBacklog().getUsedNanos();
  }

  private LoopBacklog getServerBacklog() {
    return endpoints.get(0).getLoop().getBacklog();
  }

  /** Makes this node's wall clock jump to {@code offset} from the true time. */
  public void setWallClockOffset(Duration offset) {
    wallClockOffsetMillis = offset.toMillis();
  }

  /** Returns the number of buffers from this node's allocators that have not been released. */
  public int getLiveBufferCount() {
    return allocator.getLiveBufferCount();
  }

  /** Returns the initial capacity of those buffers, in all. */
  public long getLiveBufferBytes() {
    return allocator.getLiveBytes();
  }

  /** Suspends every thread, as SIGSTOP does. */
  public void freeze() {
    freezeNanos = frozen ? freezeNanos : cluster.getNanoTime();
    frozen = true;
  }

  /** Runs the tasks that became due while this node was frozen, in their order. */
  public void resume() {
    frozen = false;
    deferredEvents.forEach(event -> cluster.enqueueEvent(event, 0));
    deferredEvents.clear();
  }

  public boolean isFrozen() {
    return frozen;
  }

  /** Returns how long this node has been frozen, or 0 if it is not frozen. */
  long getFrozenNanos() {
    return frozen ? cluster.getNanoTime() - freezeNanos : 0;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Ends the process without resetting its connections, so calls in flight time out. */
  public void losePower() {
    stopped = true;
    endpoints.forEach(endpoint -> endpoint.stopEndpoint(false));
  }

  /** Ends the process at once, as SIGKILL does. Calls in flight fail with {@code UNAVAILABLE}. */
  @Override
  public void close() {
    stopped = true;
    endpoints.forEach(FakeEndpoint::close);
  }

  FakeCluster getCluster() {
    return cluster;
  }

  long getNanoTime() {
    return clockOriginNanos + cluster.getNanoTime();
  }

  long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  long drawTaskDelayNanos() {
    return random.nextLong(maxTaskDelayNanos + 1);
  }

  boolean admitEvent(FakeCluster.Event event) {
    if (frozen && !stopped) {
      deferredEvents.add(event);
    }
    return !frozen && !stopped;
  }
}
