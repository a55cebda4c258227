package io.epochlog.client.ownership;

import com.google.common.hash.Hashing;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.rpc.proto.FormerTable;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.TableAdoption;
import java.util.List;
import java.util.Optional;

/**
 * What a claim needs to record its sink in the target, and to compare it with the other writers.
 *
 * @param splitCount that of the job when the reader was assigned
 * @param isReplayingFormerTable whether {@code sink} names a table that the sink has left, and that
 *     gets lost rows again
 */
public record OwnershipContext(
    JobSpec job,
    SinkSpec sink,
    int splitCount,
    TableAdoption adoption,
    SharingRules rules,
    Catalog catalog,
    boolean isReplayingFormerTable) {
  /** Blocking access to the cluster's catalog of present and dropped jobs. */
  public interface Catalog {
    /** Returns all jobs, without their splits and source options. */
    List<JobRecord> listJobs() throws SinkException;

    /** Returns one job in detail. */
    Optional<JobRecord> findJob(String logId) throws SinkException;

    /** Returns the tables that other sinks have left, and that may be the table of this claim. */
    List<FormerTable> listFormerTables(SinkClaim claim) throws SinkException;
  }

  /**
   * Returns a value that changes with the source options or the splits, which only get more. For an
   * encrypted job it differs from that of release 0.4.0, so that a sink replaces the record in
   * which that release has stored the wrapped key.
   */
  public static long computeInputDigest(JobSpec job, int splitCount) {
    return Hashing.sha256()
        .newHasher()
        .putInt(splitCount)
        .putBytes(job.getSource().getConnector().toByteArray())
        .putBytes(new byte[job.hasEncryption() ? 1 : 0])
        .hash()
        .asLong();
  }
}
