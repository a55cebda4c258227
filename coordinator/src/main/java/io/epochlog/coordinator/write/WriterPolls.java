package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.blobs.DiskController;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Serves the polls of one log's writers, with their credit. A writer with a large grant is answered
 * at a barrier and when the {@link Conditions} change, and otherwise rarely. Any other gets
 * frequent grants, and a backpressured one is answered within a tick of a rise in its credit.
 */
public final class WriterPolls {
  /** The part of a response that depends on who decides on checkpoints. */
  public interface Driver {
    /** Returns the session of a running writer, and refuses any other caller. */
    WriterSession getSession(WriterId writer);

    /** Returns how many more bytes the credit holders may store together. */
    long getAvailableBytes();

    /** Returns a limit that {@code session} gets even if its share is less. */
    default long computeMinimumLimit(WriterSession session) {
      return 0;
    }

    void completeResponse(WriterSession session, PollWriterResponse.Builder response);
  }

  /** What a writer must learn within a tick. */
  record Conditions(
      List<String> unusableNodeIds, double rowsPerSecond, boolean hasAvailableBytes) {}

  /** More than a writer stores during the longest poll. */
  private static final long LONG_POLL_CREDIT_BYTES = 256L << 20;

  /** Credit is ample if it lasts this long at the whole job's recent rate. */
  private static final long AMPLE_CREDIT_MILLIS = 4_000;

  private static final long MIN_AMPLE_CREDIT_BYTES = 256 << 10;
  private final Term term;
  private final LogState log;
  private final BlobService blobs;
  private final BlobNodeRegistry blobNodes;
  private final DiskController disks;
  private final Driver driver;
  private final CreditTable credit = new CreditTable();
  private final LongPolls shortPolls;
  private final LongPolls longPolls;
  private List<WriterSession> creditHolders = List.of();
  private List<Long> degradedBlobIds = List.of();
  private long backpressuredCount;
  private Conditions conditions = new Conditions(List.of(), 0, true);

  /** {@code longTimeout} is the timeout of a poll with a large grant. */
  public WriterPolls(
      Term term, LogState log, BlobService blobs, Supplier<Duration> longTimeout, Driver driver) {
    this.term = term;
    this.log = log;
    this.driver = driver;
    this.blobs = blobs;
    blobNodes = blobs.getNodes();
    disks = blobs.getDisks();
    shortPolls = new LongPolls(term.getLoop(), PollTimeouts.SHORT_TIMEOUT);
    longPolls = new LongPolls(term.getLoop(), longTimeout);
  }

  public List<WriterSession> getCreditHolders() {
    return creditHolders;
  }

  public void setCreditHolders(List<WriterSession> sessions) {
    creditHolders = sessions;
    backpressuredCount =
        sessions.stream().filter(session -> session.getLastPoll().getBackpressured()).count();
    credit.setHolders(sessions.stream().map(WriterSession::getCredit).toList());
  }

  /** Returns whether a writer holds credit, or rows that are not stored yet. */
  boolean hasOutstandingBytes() {
    return credit.hasOutstandingBytes();
  }

  /** Records the bytes of {@code session} in a committed checkpoint. */
  void recordEpochBytes(WriterSession session, long byteCount) {
    credit.recordEpochBytes(session.getCredit(), byteCount);
  }

  /** Records bytes that an outside engine's {@code session} has staged. */
  public void recordStoredBytes(WriterSession session, long byteCount) {
    credit.recordStoredBytes(session.getCredit(), byteCount);
  }

  /** Records {@code poll}, unless a newer one has overtaken it. */
  public void recordPoll(WriterSession session, PollWriterRequest poll) {
    boolean wasBackpressured = session.getLastPoll().getBackpressured();
    if (session.recordPoll(poll, term.getActiveNanos())) {
      backpressuredCount += Boolean.compare(poll.getBackpressured(), wasBackpressured);
      credit.recordStartBytes(session.getCredit(), poll.getStartStoredBytes());
      credit.confirmLimit(session.getCredit(), poll.getHeldCreditBytes());
      credit.recordBackpressure(session.getCredit(), poll.getBackpressured());
    }
  }

  /** Answers now if {@code hasUpdate} or the writer can use new credit, and else holds the poll. */
  public CompletableFuture<PollWriterResponse> answerPoll(
      WriterSession session, PollWriterRequest poll, BooleanSupplier hasUpdate) {
    return (canHoldLong(session) ? longPolls : shortPolls)
        .answerPoll(
            () ->
                hasUpdate.getAsBoolean() || poll.getPollNumber() <= 1 || canUnblockWriter(session),
            () -> createResponse(driver.getSession(poll.getWriter())));
  }

  /** Answers the polls that have timed out or have something to learn. Called on each tick. */
  public void releaseDuePolls() {
    degradedBlobIds = blobs.listDamagedOpenBlobs(log);
    Conditions previous = conditions;
    conditions =
        new Conditions(
            blobNodes.getUnusableNodeIds(),
            log.getSpec().getSource().getRowsPerSecond(),
            driver.getAvailableBytes() > 0);
    if (!conditions.equals(previous)) {
      releaseAll();
    } else if (creditHolders.stream().anyMatch(this::canUnblockWriter)) {
      shortPolls.releaseAll();
      longPolls.releaseUpdated();
    }
    releaseExpired();
  }

  /** Answers the polls whose {@code hasUpdate} has become true. */
  void releaseUpdated() {
    shortPolls.releaseUpdated();
    longPolls.releaseUpdated();
  }

  void releaseExpired() {
    shortPolls.releaseExpired();
    longPolls.releaseExpired();
  }

  boolean isBackpressured() {
    return backpressuredCount > 0;
  }

  void releaseAll() {
    shortPolls.releaseAll();
    longPolls.releaseAll();
  }

  public void failAll() {
    shortPolls.failAll();
    longPolls.failAll();
  }

  /**
   * Returns whether the writer has confirmed a grant that came with the current conditions, and
   * that a new one would not improve.
   */
  private boolean canHoldLong(WriterSession session) {
    CreditTable.Account account = session.getCredit();
    if (session.getLastPoll().getHeldCreditBytes() != account.getGrantedLimitBytes()
        && conditions.hasAvailableBytes()) {
      return false;
    }
    return session.hasReceived(conditions)
        && (session.getLastPoll().getBackpressured()
            ? !conditions.hasAvailableBytes()
            : account.getGrantedLimitBytes() - account.getStoredBytes() >= estimateAmpleCredit());
  }

  /** A writer that exceeds this waits for the end of one poll. */
  private long estimateAmpleCredit() {
    long checkpointBytes =
        log.getHistory().findLastRecord().map(CheckpointRecord::getStoredBytes).orElse(0L);
    long checkpointCount =
        Math.ceilDiv(AMPLE_CREDIT_MILLIS, Math.max(1, log.getSpec().getCheckpointIntervalMs()));
    return Math.clamp(
        checkpointBytes * checkpointCount, MIN_AMPLE_CREDIT_BYTES, LONG_POLL_CREDIT_BYTES);
  }

  /** Returns whether a writer waits for credit that it would now get. */
  private boolean canUnblockWriter(WriterSession session) {
    return session.getLastPoll().getBackpressured()
        && Math.max(
                credit.computeLimit(session.getCredit(), driver.getAvailableBytes()),
                driver.computeMinimumLimit(session))
            > session.getLastPoll().getHeldCreditBytes();
  }

  private PollWriterResponse createResponse(WriterSession session) {
    session.recordConditions(conditions);
    long shareLimitBytes = credit.grantCredit(session.getCredit(), driver.getAvailableBytes());
    PollWriterResponse.Builder response =
        PollWriterResponse.newBuilder()
            .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
            .setCreditLimitBytes(Math.max(shareLimitBytes, driver.computeMinimumLimit(session)))
            .setMaxBlobBytes(disks.getMaxBlobBytes(log, creditHolders.size()))
            .setMaxBlobAgeMs(disks.getMaxBlobAge(log).toMillis())
            .addAllDegradedBlobIds(degradedBlobIds)
            .addAllUnusableNodeIds(blobNodes.getUnusableNodeIds());
    driver.completeResponse(session, response);
    return response.build();
  }
}
