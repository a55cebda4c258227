package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochlog.client.stream.HistoricalReads;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.RunLocation;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.SyncRunsResponse;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.run.RunClient;
import io.epochlog.worker.run.RunCodec;
import io.epochlog.worker.run.RunException;
import io.epochlog.worker.run.RunReader;
import io.epochlog.worker.run.RunWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the changes of a {@link CombinedBacklog} to runs and back. Confined to the reader loop.
 *
 * <p>It adopts the runs of predecessors once, and later writes <i>rounds</i> of runs with all open
 * tables. While it {@link #isBusy}, only sealed changes may be used.
 */
final class BacklogRuns {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogRuns.class);
  private static final int MAX_FETCH_ATTEMPT_COUNT = 10;

  /** A transaction waits for the run that is being written, which this keeps well below 1 s. */
  private static final long MAX_RUN_CHANGE_COUNT = 1 << 19;

  private final CombinerPool pool;
  private final ReaderContext context;
  private final GuardedLoop loop;
  private final SinkTaskClient log;
  private final LogId logId;
  private final TableDefinition definition;
  private final CombinedBacklog backlog;
  private final Runnable onChange;
  private final boolean isSupported;
  private final RunClient client;
  private final RunKeeper keeper;
  private final Backoff failureBackoff;

  /** Each loss makes rows be read again, so runs that keep getting lost are given up for long. */
  private final Backoff lossBackoff;

  private final Queue<VnodeBacklog> round = new ArrayDeque<>();
  private final Set<Long> lostRunIds = new HashSet<>();
  private boolean roundEvictsTables;
  private long adoptionEpoch;
  private long roundNanos;
  private long nextWriteNanos;
  private @Nullable RunUpload upload;
  private boolean isBusy;
  private boolean hasFailed;
  private boolean closed;

  /** {@code identity} has the sink task and the digest. */
  BacklogRuns(
      CombinerPool pool,
      SinkTaskClient log,
      SyncRunsRequest identity,
      TableDefinition definition,
      CombinedBacklog backlog,
      Runnable onChange) {
    this.pool = pool;
    this.log = log;
    this.definition = definition;
    this.backlog = backlog;
    this.onChange = onChange;
    context = pool.getContext();
    loop = context.loop();
    logId = LogId.parse(identity.getSinkTask().getLogId());
    isSupported = RunCodec.canStore(definition.getSchema());
    client = new RunClient(context);
    keeper = new RunKeeper(context, log, client, identity, backlog, this::handleMissingRun);
    failureBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(1), context.random());
    lossBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(10), context.random());
    roundNanos = loop.getNanoTime();
    nextWriteNanos = roundNanos;
    keeper.addRuns(backlog.listSections());
    if (canWrite()) {
      isBusy = true;
      fetchSections(1);
    }
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Returns false below feature level 0.6, and for a while after a failure. */
  boolean canWrite() {
    return isSupported && pool.areRunsEnabled() && loop.getNanoTime() - nextWriteNanos >= 0;
  }

  /** Returns whether it can write, and has written a run since its last failure. */
  boolean isReliable() {
    return canWrite() && !hasFailed;
  }

  /** Returns the head of the log at the time when runs were adopted, or 0. */
  long getAdoptionEpoch() {
    return adoptionEpoch;
  }

  /** Returns the time since the last round started. */
  long getRoundAgeNanos() {
    return loop.getNanoTime() - roundNanos;
  }

  boolean hasRound() {
    return !round.isEmpty();
  }

  /** Begins a round, whose runs replace their tables or are their snapshots. */
  void startRound(boolean evictsTables) {
    round.clear();
    round.addAll(backlog.listBacklogs());
    roundEvictsTables = evictsTables;
    roundNanos = loop.getNanoTime();
  }

  void cancelRound() {
    round.clear();
  }

  /** Starts the round's next run, or ends the round. Needs a boundary. */
  void writeRun(MergeSizes sizes) {
    List<VnodeChanges> inputs = new ArrayList<>();
    long changeCount = 0;
    while (!round.isEmpty() && changeCount < MAX_RUN_CHANGE_COUNT) {
      VnodeBacklog vnode = round.remove();
      if (vnode.canWriteRun() && vnode.countUnsavedRows() > 0) {
        inputs.add(vnode.selectRunInput());
        changeCount += inputs.getLast().countChanges();
      } else if (vnode.canWriteRun() && roundEvictsTables) {
        vnode.evictSavedTable();
      }
    }
    if (inputs.isEmpty()) {
      loop.execute(onChange);
      return;
    }
    isBusy = true;
    loop.handleOutcome(
        keeper.fetchTargets(),
        targets -> startUpload(inputs, targets, sizes),
        failure -> failUpload(new RunException("no target: " + failure.getMessage())));
  }

  /** Returns the changes of a transaction. */
  SelectedChanges openChanges(List<VnodeChanges> inputs, MergeSizes sizes, boolean keepsLogOrder) {
    if (inputs.stream().allMatch(input -> input.sections().isEmpty())) {
      return new SelectedChanges(
          definition, Lists.transform(inputs, input -> requireNonNull(input.table())), onChange);
    }
    SelectedChanges changes = new SelectedChanges(definition, List.of(), onChange);
    changes.startMerge(
        createMerge(
            inputs,
            sizes,
            keepsLogOrder,
            failure -> {
              recordFailure(failure);
              changes.recordFailure(failure);
            }));
    return changes;
  }

  /** Records that a transaction has committed changes from runs. */
  void recordUse() {
    lossBackoff.resetDelay();
  }

  /** See {@link VnodeBacklog#discardLostSections}. */
  boolean discardLostSections(boolean includesSealed) {
    boolean hasDiscarded = false;
    if (!lostRunIds.isEmpty()) {
      for (VnodeBacklog vnode : backlog.listBacklogs()) {
        hasDiscarded |=
            vnode.discardLostSections(
                section -> lostRunIds.contains(section.getRun().getRunId()), includesSealed);
      }
      lostRunIds.retainAll(
          Set.copyOf(
              Lists.transform(backlog.listSections(), section -> section.getRun().getRunId())));
    }
    return hasDiscarded;
  }

  /** Returns a future that completes once no step reads an open table. */
  CompletableFuture<?> closeRuns() {
    closed = true;
    keeper.closeKeeper();
    return upload == null ? CompletableFuture.completedFuture(true) : upload.abortUpload();
  }

  private void fetchSections(int attemptNumber) {
    loop.handleOutcome(
        keeper.fetchSections(),
        this::adoptSections,
        _ -> {
          if (attemptNumber == MAX_FETCH_ATTEMPT_COUNT || closed) {
            adoptSections(SyncRunsResponse.getDefaultInstance());
          } else {
            context.createBackoff().scheduleRetry(loop, () -> fetchSections(attemptNumber + 1));
          }
        });
  }

  private void adoptSections(SyncRunsResponse response) {
    List<RunSection> sections = response.getSectionsList();
    if (!closed && !sections.isEmpty()) {
      // The next claim is refused if the log has lost the rows of these sections by then.
      log.getObservedCheckpoints().recordCheckpoint(response.getHeadCheckpoint());
      adoptionEpoch = response.getHeadCheckpoint().getEpoch();
      backlog.adoptSections(sections, loop.getNanoTime());
      keeper.addRuns(sections);
      log.requestImmediateResponse();
    }
    isBusy = false;
    onChange.run();
  }

  private void startUpload(List<VnodeChanges> inputs, List<Replica> targets, MergeSizes sizes) {
    if (closed) {
      return;
    }
    RunLocation run =
        RunLocation.newBuilder()
            .setRunId(context.random().nextLong(1, Long.MAX_VALUE))
            .addAllReplicas(targets)
            .setVnodes(
                VnodeRanges.toMessage(
                    new VnodeRange(inputs.getFirst().vnode(), inputs.getLast().vnode() + 1)))
            .build();
    upload =
        new RunUpload(
            definition,
            createMerge(inputs, sizes, /* keepsLogOrder= */ false, this::failUpload),
            new RunWriter(client, createCodec(), run, sizes.blockBytes()),
            sections -> finishUpload(inputs, sections));
    upload.continueUpload();
  }

  private void finishUpload(List<VnodeChanges> inputs, List<RunSection> sections) {
    for (int index = 0; index < inputs.size(); index++) {
      VnodeChanges input = inputs.get(index);
      backlog.getBacklog(input.vnode()).recordRun(input, sections.get(index), roundEvictsTables);
    }
    failureBackoff.resetDelay();
    hasFailed = false;
    keeper.addRuns(sections);
    if (round.isEmpty()) {
      keeper.publishSections();
    }
    endUpload();
  }

  private void failUpload(RunException failure) {
    if (closed) {
      return;
    }
    if (upload != null) {
      CompletableFuture<?> _ = upload.abortUpload();
    }
    round.clear();
    recordFailure(failure);
    suspendWrites(failureBackoff);
    endUpload();
  }

  private void endUpload() {
    upload = null;
    isBusy = false;
    onChange.run();
  }

  private void handleMissingRun(long runId) {
    if (!closed) {
      LOG.info("Vnodes {}: no blob node has run {}", backlog.getVnodes(), runId);
      recordLoss(runId);
      onChange.run();
    }
  }

  private void recordFailure(RunException failure) {
    LOG.info("Vnodes {} go on without a run: {}", backlog.getVnodes(), failure.getMessage());
    failure.findLostRunId().ifPresent(this::recordLoss);
  }

  private void recordLoss(long runId) {
    lostRunIds.add(runId);
    if (canWrite()) {
      suspendWrites(lossBackoff);
    }
  }

  private void suspendWrites(Backoff backoff) {
    hasFailed = true;
    Duration delay = backoff.drawDelay();
    if (loop.getNanoTime() + delay.toNanos() - nextWriteNanos > 0) {
      nextWriteNanos = loop.getNanoTime() + delay.toNanos();
      loop.schedule(delay, onChange);
    }
  }

  private Merge createMerge(
      List<VnodeChanges> inputs,
      MergeSizes sizes,
      boolean keepsLogOrder,
      Consumer<RunException> onFailure) {
    HistoricalReads admission = new HistoricalReads(log);
    int sectionCount = inputs.stream().mapToInt(input -> input.sections().size()).max().orElse(0);
    RunReader reader =
        new RunReader(
            client,
            createCodec(),
            admission,
            inputs.stream().flatMap(input -> input.sections().stream()).toList(),
            sizes.computeChunkBytes(sectionCount));
    return new Merge(
        new BacklogMerger(definition, inputs, reader, sizes, keepsLogOrder),
        new MergeSteps(loop, pool.getExecutor(), admission, reader, onFailure),
        sizes);
  }

  private RunCodec createCodec() {
    return new RunCodec(logId, definition.getSchema(), log::loadKey);
  }
}
