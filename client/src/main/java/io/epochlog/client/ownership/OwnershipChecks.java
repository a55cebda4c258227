package io.epochlog.client.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.proto.ExemptInput;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.util.List;
import java.util.Set;

/** The steps of a comparison with a table's other writers that are equal for all sink types. */
public final class OwnershipChecks {
  private OwnershipChecks() {}

  /** Returns whether the sink stores a record in its target, as every worker's claim does. */
  public static boolean isRecording(SinkClaim claim) {
    return claim.ownershipContext().isPresent();
  }

  /** Creates a stop that {@code sink adopt} ends. */
  public static SinkException createStop(SinkClaim claim, String reason, String flags) {
    String command =
        claim
            .ownershipContext()
            .map(
                context ->
                    "epochlog sink adopt %s %s"
                        .formatted(context.job().getName(), context.sink().getName()))
            .orElse("epochlog sink adopt JOB SINK");
    return new SinkException(
        SinkException.Kind.REJECTED,
        "%s. To continue, run: %s %s".formatted(reason, command, flags),
        null);
  }

  /**
   * Returns the detailed record of the job of {@code claim}, which has an ownership context. It has
   * no key material, because targets store it.
   */
  public static JobRecord fetchJob(SinkClaim claim) throws SinkException {
    return clearExemptInputs(fetchCatalogRecord(claim).toBuilder());
  }

  /**
   * Is {@link #fetchJob} with only the input that a pending {@code --allow-replay} covers, or that
   * the checks of an earlier release have passed. The remainder counts as added input.
   */
  public static JobRecord fetchExemptJob(SinkClaim claim) throws SinkException {
    JobRecord job = fetchCatalogRecord(claim);
    JobRecord.Builder exempt = job.toBuilder();
    for (TargetRecord target : job.getTargetsList()) {
      if (isPresentTarget(target, claim) && target.hasExemptInput()) {
        ExemptInput input = target.getExemptInput();
        exempt.getSpecBuilder().setSource(input.getSource());
        exempt.clearSplits().addAllSplits(job.getSplitsList().subList(0, input.getSplitCount()));
      }
    }
    return clearExemptInputs(exempt);
  }

  /** Returns whether the job of {@code claim} has gained no input since {@code exemptJob}. */
  public static boolean hasAllInput(SinkClaim claim, JobRecord exemptJob) throws SinkException {
    return computeDigest(exemptJob) == computeDigest(fetchJob(claim));
  }

  /** Targets store the record, and need no second copy of the source's options. */
  private static JobRecord clearExemptInputs(JobRecord.Builder job) {
    job.getTargetsBuilderList().forEach(TargetRecord.Builder::clearExemptInput);
    return job.build();
  }

  private static boolean isPresentTarget(TargetRecord target, SinkClaim claim) {
    return !target.hasLastEpoch()
        && target.getSinkId().equals(claim.sinkId().toString())
        && target
            .getSpec()
            .getConnector()
            .equals(claim.ownershipContext().orElseThrow().sink().getConnector());
  }

  private static JobRecord fetchCatalogRecord(SinkClaim claim) throws SinkException {
    return claim
        .ownershipContext()
        .orElseThrow()
        .catalog()
        .findJob(claim.logId().toString())
        .filter(
            job -> job.getTargetsList().stream().anyMatch(target -> isPresentTarget(target, claim)))
        .map(OwnershipChecks::removeKeyMaterial)
        .orElseThrow(
            () ->
                new SinkException(
                    SinkException.Kind.FENCED, "the sink has been updated or removed", null));
  }

  /** Leaves the field {@code encryption} present and empty, for {@link #computeDigest}. */
  private static JobRecord removeKeyMaterial(JobRecord job) {
    if (!job.getSpec().hasEncryption()) {
      return job;
    }
    JobRecord.Builder record = job.toBuilder();
    record.getSpecBuilder().setEncryption(JobEncryption.getDefaultInstance());
    return record.build();
  }

  /** Is {@link OwnershipContext#computeInputDigest} for a detailed record. */
  public static long computeDigest(JobRecord job) {
    return OwnershipContext.computeInputDigest(job.getSpec(), job.getSplitsCount());
  }

  /** Returns the ids of the splits that {@code job} has and {@code accepted} lacks. */
  public static List<String> listAddedSplitIds(JobRecord accepted, JobRecord job) {
    Set<String> acceptedIds = Set.copyOf(SharingRules.listSplitIds(accepted));
    return SharingRules.listSplitIds(job).stream().filter(id -> !acceptedIds.contains(id)).toList();
  }

  /** Describes {@code input} that both {@code job} and {@code otherSink} write to {@code table}. */
  public static String describeReplay(JobRecord job, String input, String table, String otherSink) {
    return "job %s would replay %s into table %s, which %s fills or has filled from that input. Choose other input or another table, unless the table does not have those rows or is to get them again"
        .formatted(job.getSpec().getName(), input, table, otherSink);
  }

  /** Returns the fields of a writer's record that follow from {@code claim} alone. */
  public static WriterRecord.Builder describeWriter(SinkClaim claim) {
    OwnershipContext context = claim.ownershipContext().orElseThrow();
    return WriterRecord.newBuilder()
        .setSinkId(claim.sinkId().toString())
        .setSinkName(context.sink().getName())
        .setLogId(claim.logId().toString())
        .setJobName(context.job().getName())
        .setShardIndex(claim.shardIndex())
        .addAllShardKey(GroupSharding.listShardKey(context.sink().getConnector()));
  }

  /**
   * Returns whether the progress of {@code other}, a sink of the same log, counts like the claim's.
   */
  public static boolean hasComparableProgress(SinkClaim claim, WriterRecord other) {
    return GroupSharding.isEnabled(claim.ownershipContext().orElseThrow().sink())
        == (other.getShardKeyCount() > 0);
  }
}
