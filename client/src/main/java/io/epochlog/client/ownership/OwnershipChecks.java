package io.epochlog.client.ownership;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.rpc.proto.JobRecord;
import java.util.List;
import java.util.Set;

/** The steps of a comparison with a table's other writers that are equal for all sink types. */
public final class OwnershipChecks {
  private OwnershipChecks() {}

  /** Returns whether the feature level lets the sink store a record in its target. */
  public static boolean isRecording(SinkClaim claim) {
    return claim.ownershipContext().filter(OwnershipContext::isRecording).isPresent();
  }

  /** Creates a stop that {@code sink adopt} ends. */
  public static SinkException createStop(SinkClaim claim, String reason, String flags) {
    String command =
        claim
            .ownershipContext()
            .filter(OwnershipContext::isRecording)
            .map(
                context ->
                    "epochlog sink adopt %s %s"
                        .formatted(context.job().getName(), context.sink().getName()))
            .orElse("epochlog cluster finalize-upgrade; epochlog sink adopt JOB SINK");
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
    return claim
        .ownershipContext()
        .orElseThrow()
        .catalog()
        .findJob(claim.logId().toString())
        .filter(
            job ->
                job.getTargetsList().stream()
                    .anyMatch(
                        target ->
                            !target.hasLastEpoch()
                                && target.getSinkId().equals(claim.sinkId().toString())
                                && target
                                    .getSpec()
                                    .getConnector()
                                    .equals(claim.ownershipContext().get().sink().getConnector())))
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
}
