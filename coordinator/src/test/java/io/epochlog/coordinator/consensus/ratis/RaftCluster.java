package io.epochlog.coordinator.consensus.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.storage.GroupConverter;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.RaftRequest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** Real Ratis members on loopback, with their disks and links under the test's control. */
final class RaftCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final RaftOptions OPTIONS = new RaftOptions(Duration.ofMillis(300), 16 << 20, 16 << 10);

  /** Takes a snapshot about every 10 small commands. */
  static final RaftOptions SNAPSHOT_OPTIONS = new RaftOptions(Duration.ofMillis(300), 10_000, 512);

  /** Selects the requests that are dropped. */
  @FunctionalInterface
  interface RequestFilter {
    boolean dropsRequest(int sender, int receiver, RaftRequest.Kind kind);
  }

  record Member(NodeRuntime runtime, EventLoop loop, RatisLog log, ListStateMachine state) {
    <T> CompletableFuture<T> callLog(Function<RatisLog, CompletableFuture<T>> call) {
      return CompletableFuture.supplyAsync(() -> call.apply(log), loop)
          .thenCompose(Function.identity())
          .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    CompletableFuture<byte[]> appendValue(String value) {
      return callLog(log -> log.appendCommand(value.getBytes(UTF_8)));
    }

    List<NodeStatus> getStatuses() {
      return CompletableFuture.supplyAsync(log::getMemberStatuses, loop).join();
    }
  }

  private final Path root;
  private final RaftOptions options;
  private int memberCount;
  private final Map<NodeId, String> addresses = new TreeMap<>();
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();
  private final Map<Integer, Executor> memberExecutors = new ConcurrentHashMap<>();
  private final List<String> committedValues = new ArrayList<>();
  private final AtomicInteger oversizedRequestCount = new AtomicInteger();
  private volatile RequestFilter filter = (sender, receiver, kind) -> false;
  private volatile int maxPayloadBytes = Integer.MAX_VALUE;

  RaftCluster(Path root, int memberCount, RaftOptions options) {
    this.root = root;
    this.options = options;
    growGroup(memberCount);
  }

  /** Extends the configuration that members get at their next start. */
  void growGroup(int newMemberCount) {
    while (memberCount < newMemberCount) {
      assignNewAddress(memberCount++);
    }
  }

  boolean convertMember(int index) throws IOException {
    return GroupConverter.convertDirectory(
        new Membership(new NodeId("c" + index), ImmutableSortedMap.copyOf(addresses)),
        getDirectory(index));
  }

  /** Members see the address when they next start. */
  void assignNewAddress(int index) {
    addresses.put(new NodeId("c" + index), LocalPorts.findFreeAddress());
  }

  void startAll() throws IOException {
    for (int index = 0; index < memberCount; index++) {
      startMember(index);
    }
  }

  Member startMember(int index) throws IOException {
    NodeId id = new NodeId("c" + index);
    NodeRuntime runtime = new NettyRuntime(new ClusterConfig("test", List.of(), null));
    Endpoint endpoint = runtime.createEndpoint(id.value());
    RatisLog log =
        new RatisLog(
            id,
            addresses,
            getDirectory(index),
            observeExecutors(runtime, index),
            endpoint,
            options);
    Member member = new Member(runtime, endpoint.getLoop(), log, new ListStateMachine());
    members.put(index, member);
    endpoint.listen(
        addresses.get(id),
        (request, payload) -> {
          int sender = Integer.parseInt(request.getRaft().getSenderId().substring(1));
          boolean isOversized = payload.readableBytes() > maxPayloadBytes;
          if (isOversized) {
            oversizedRequestCount.incrementAndGet();
          }
          if (isOversized || filter.dropsRequest(sender, index, request.getRaft().getKind())) {
            payload.release();
            throw new RpcException(ErrorCode.UNAVAILABLE, "dropped by the test");
          }
          return log.handleRequest(request, payload);
        });
    log.start(member.state());
    return member;
  }

  private NodeRuntime observeExecutors(NodeRuntime runtime, int index) {
    return Reflection.newProxy(
        NodeRuntime.class,
        (_, method, arguments) -> {
          Object result = method.invoke(runtime, arguments);
          if (result instanceof Executor executor && arguments[0].equals("raft-member")) {
            memberExecutors.put(index, executor);
          }
          return result;
        });
  }

  /** Blocks a member's writes, as a hung fsync does, until the returned future is completed. */
  CompletableFuture<Void> hangDisk(int index) {
    CompletableFuture<Void> release = new CompletableFuture<>();
    memberExecutors.get(index).execute(release::join);
    return release;
  }

  /** Returns the thread that handles a member's requests and closes it. */
  Thread getMemberThread(int index) {
    return CompletableFuture.supplyAsync(Thread::currentThread, memberExecutors.get(index)).join();
  }

  void stopMember(int index) {
    Member member = members.remove(index);
    member.log().close();
    member.runtime().close();
  }

  /** Stops a member as SIGTERM does, whereas {@link #stopMember} tells no peer. */
  void stopMemberCleanly(int index) {
    getMember(index).log().transferLeadership();
    getMember(index).log().leaveGroup();
    stopMember(index);
  }

  void stopAll() {
    // Ratis takes up to a second to close.
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List.copyOf(members.keySet()).forEach(index -> executor.execute(() -> stopMember(index)));
    }
  }

  Member getMember(int index) {
    return members.get(index);
  }

  void dropRequests(RequestFilter newFilter) {
    filter = newFilter;
  }

  /** Drops each request whose payload exceeds {@code byteCount}, on every link. */
  void setMaxPayloadBytes(int byteCount) {
    maxPayloadBytes = byteCount;
  }

  int getOversizedRequestCount() {
    return oversizedRequestCount.get();
  }

  void isolateMembers(Integer... indexes) {
    List<Integer> side = List.of(indexes);
    dropRequests((sender, receiver, kind) -> side.contains(sender) != side.contains(receiver));
  }

  /** Returns the index of the member {@code distance} after {@code index}, cyclically. */
  int getOther(int index, int distance) {
    return (index + distance) % memberCount;
  }

  List<Integer> findLeaders() {
    return members.keySet().stream().filter(index -> getMember(index).state().isLeading()).toList();
  }

  int waitForLeader() {
    return createWait().until(this::findLeaders, leaders -> leaders.size() == 1).getFirst();
  }

  /** Commits {@code count} new values through the current leader, and returns that leader. */
  int commitValues(int count) {
    int leader = waitForLeader();
    for (int remaining = count; remaining > 0; ) {
      String value = "value-" + committedValues.size();
      try {
        getMember(leader).appendValue(value).join();
        committedValues.add(value);
        remaining--;
      } catch (CompletionException leaderChange) {
        // The retry may repeat the value, which waitForConvergence allows.
        leader = waitForLeader();
      }
    }
    return leader;
  }

  /** Waits until each running member is up and has applied each committed value, in order. */
  void waitForConvergence() {
    createWait()
        .untilAsserted(
            () -> {
              assertThat(findLeaders()).hasSize(1);
              Member leader = getMember(waitForLeader());
              assertThat(leader.state().getValues()).containsSubsequence(committedValues);
              members.forEach(
                  (index, member) -> {
                    assertThat(leader.getStatuses().get(index).getState()).isEqualTo("up");
                    assertThat(member.state().getValues()).isEqualTo(leader.state().getValues());
                  });
            });
  }

  /** Fails if any member leads within several election timeouts. */
  void assertNoElection() {
    createWait()
        .during(options.electionTimeout().multipliedBy(7))
        .failFast(() -> !findLeaders().isEmpty())
        .until(() -> findLeaders().isEmpty());
  }

  static ConditionFactory createWait() {
    // Ratis threads of a stopping member may end with an exception.
    return await()
        .dontCatchUncaughtExceptions()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10));
  }

  Path getDirectory(int index) {
    return root.resolve("c" + index);
  }

  /** Returns the member's files whose names start with {@code prefix}, oldest entries first. */
  List<Path> findFiles(int index, String prefix) {
    // Unlike Files.walk, this tolerates a file that a running member renames or deletes.
    return Streams.stream(
            com.google.common.io.Files.fileTraverser()
                .breadthFirst(getDirectory(index).resolve("raft").toFile()))
        .filter(file -> file.getName().startsWith(prefix))
        .map(File::toPath)
        .sorted()
        .toList();
  }

  void wipeDisk(int index) throws IOException {
    MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Restarts a member, and keeps a copy of its disk for {@link #rollBackDisk}. */
  void backUpDisk(int index) throws IOException {
    stopMember(index);
    copyDisk(index);
    startMember(index);
    waitForConvergence();
  }

  /** Keeps a copy of a stopped member's disk for {@link #rollBackDisk}. */
  void copyDisk(int index) throws IOException {
    Path source = getDirectory(index);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve("backup" + index).resolve(source.relativize(file)));
      }
    }
  }

  void rollBackDisk(int index) throws IOException {
    wipeDisk(index);
    Files.move(root.resolve("backup" + index), getDirectory(index));
  }

  /** Flips a bit in the first occurrence of {@code text} in the files named by {@code prefix}. */
  void corruptFile(int index, String prefix, String text) throws IOException {
    for (Path file : findFiles(index, prefix)) {
      byte[] content = Files.readAllBytes(file);
      int offset = Bytes.indexOf(content, text.getBytes(UTF_8));
      if (offset >= 0) {
        content[offset] ^= 1;
        Files.write(file, content);
        return;
      }
    }
    throw new AssertionError("no file " + prefix + "* contains " + text);
  }

  @Override
  public void close() {
    stopAll();
  }
}
