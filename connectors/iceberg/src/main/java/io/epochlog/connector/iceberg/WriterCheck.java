package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.client.ownership.SharingRules;
import io.epochlog.core.id.SinkId;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.TableAdoption;
import io.epochlog.rpc.proto.TargetRecord;
import io.epochlog.rpc.proto.WriterRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Compares a sink's input with that of the other writers of its table. Below feature level 0.4 it
 * records nothing. Not thread-safe.
 *
 * <p>The {@link RecordedWriter} is stored with the first snapshot of that input. A REST catalog
 * compares only the head, so two commits of properties alone would not conflict.
 */
final class WriterCheck {
  private final IcebergOptions options;
  private final SinkClaim claim;
  private final PropertyKeys keys;
  private final String progressId;

  /** The value of the sink's property that is known to cover its input. */
  private @Nullable String verifiedProperty;

  WriterCheck(IcebergOptions options, SinkClaim claim, PropertyKeys keys) {
    this.options = options;
    this.claim = claim;
    this.keys = keys;
    progressId = parseProgressId(keys.progress());
  }

  /** Is {@link #checkCommit}, but returns only a record that depends on no other writer. */
  Map<String, String> checkClaim(TableMetadata base) throws SinkException {
    Map<String, String> properties = checkCommit(base);
    return properties.isEmpty()
            || (isExempt(base, RecordedWriter.readProperty(base, progressId))
                && OwnershipChecks.hasAllInput(claim, OwnershipChecks.fetchExemptJob(claim)))
        ? properties
        : Map.of();
  }

  /**
   * Returns the properties that a snapshot on top of {@code base} must set.
   *
   * @throws SinkException of kind {@code REJECTED} if the sink may not write the table
   */
  Map<String, String> checkCommit(TableMetadata base) throws SinkException {
    if (!OwnershipChecks.isRecording(claim)) {
      return Map.of();
    }
    String property = base.properties().get(RecordedWriter.KEY_PREFIX + progressId);
    if (property != null && property.equals(verifiedProperty)) {
      return Map.of();
    }
    OwnershipContext context = getContext();
    Optional<RecordedWriter> own = RecordedWriter.readProperty(base, progressId);
    if (!isCurrent(own, OwnershipContext.computeInputDigest(context.job(), context.splitCount()))) {
      Optional<JobRecord> accepted =
          isExempt(base, own)
              ? Optional.of(OwnershipChecks.fetchExemptJob(claim))
              : own.or(() -> findReplacedWriter(base)).map(RecordedWriter::input);
      JobRecord job = OwnershipChecks.fetchJob(claim);
      if (!isCurrent(own, OwnershipChecks.computeDigest(job))) {
        checkOtherWriters(base, job, accepted);
        return new RecordedWriter(createRecord(job, own), job).formatProperty(progressId);
      }
    }
    verifiedProperty = property;
    return Map.of();
  }

  /** Returns the record of the last replaced sink that has written the table. */
  private Optional<RecordedWriter> findReplacedWriter(TableMetadata base) {
    return claim.predecessors().stream()
        .filter(former -> former.kind().isReplaced())
        .flatMap(former -> RecordedWriter.readProperty(base, former.sinkId().toString()).stream())
        .findFirst();
  }

  private boolean isCurrent(Optional<RecordedWriter> own, long inputDigest) {
    return own.isPresent()
        && own.get().record().getInputDigest() == inputDigest
        && !allowsReplay(own);
  }

  /** A sink with progress and no record has passed the checks of an earlier release. */
  private boolean isExempt(TableMetadata base, Optional<RecordedWriter> own) {
    return allowsReplay(own) || (own.isEmpty() && base.properties().containsKey(keys.progress()));
  }

  private boolean allowsReplay(Optional<RecordedWriter> own) {
    return getContext().adoption().getReplayPermitCount()
        > getAppliedAdoption(own).getReplayPermitCount();
  }

  /** A replacement continues the record of its predecessor, but counts its own permits. */
  private TableAdoption getAppliedAdoption(Optional<RecordedWriter> own) {
    return own.map(RecordedWriter::record)
        .filter(record -> record.getSinkId().equals(claim.sinkId().toString()))
        .map(WriterRecord::getAdoption)
        .orElse(TableAdoption.getDefaultInstance());
  }

  private WriterRecord createRecord(JobRecord job, Optional<RecordedWriter> own) {
    return WriterRecord.newBuilder()
        .setSinkId(claim.sinkId().toString())
        .setSinkName(getContext().sink().getName())
        .setLogId(job.getLogId())
        .setJobName(job.getSpec().getName())
        .setInputDigest(OwnershipChecks.computeDigest(job))
        .setAdoption(allowsReplay(own) ? getContext().adoption() : getAppliedAdoption(own))
        .build();
  }

  /** With {@code accepted}, only the input that {@code job} has gained since is compared. */
  private void checkOtherWriters(TableMetadata base, JobRecord job, Optional<JobRecord> accepted)
      throws SinkException {
    for (String otherId : listOtherProgressIds(base)) {
      Optional<String> conflict;
      if (selectTargets(job, otherId).findAny().isEmpty()) {
        conflict = findReplay(base, otherId, job, accepted);
      } else {
        conflict = accepted.isPresent() ? Optional.empty() : findAliasConflict(job, otherId);
      }
      if (conflict.isPresent()) {
        throw OwnershipChecks.createStop(claim, conflict.get(), SharingRules.REPLAY_OPTION);
      }
    }
  }

  /** A rollback can restore deleted rows, so a writer counts even if the table is empty. */
  private List<String> listOtherProgressIds(TableMetadata base) {
    return base.properties().keySet().stream()
        .filter(
            key ->
                key.startsWith(PropertyKeys.PROGRESS_PREFIX)
                    || key.startsWith(RecordedWriter.KEY_PREFIX))
        .map(WriterCheck::parseProgressId)
        .filter(id -> !id.equals(progressId) && mayHaveRows(base, SinkId.parse(id)))
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean mayHaveRows(TableMetadata base, SinkId sinkId) {
    PropertyKeys otherKeys = new PropertyKeys(sinkId);
    if (otherKeys.areCopiedInto(base) && base.snapshots().isEmpty()) {
      return false;
    }
    return base.properties().containsKey(otherKeys.progress())
        || !base.properties().containsKey(otherKeys.fence());
  }

  /**
   * The command line compares the positions of two sinks of one job even if the catalog is down,
   * provided that their options identify the same table.
   */
  private Optional<String> findAliasConflict(JobRecord job, String otherId) {
    boolean wasCompared =
        claim.hasReplaced(SinkId.parse(otherId))
            || selectTargets(job, otherId)
                .map(target -> new ConnectorOptions(target.getSpec().getConnector()))
                .map(other -> TableTargets.identifyTable(IcebergOptions.parse(other)))
                .anyMatch(ids -> !Collections.disjoint(ids, TableTargets.identifyTable(options)));
    return wasCompared
        ? Optional.empty()
        : Optional.of(
            "sink id %s of this job has written table %s under another name or catalog address, so this sink might write its rows again"
                .formatted(otherId, options.table()));
  }

  private Optional<String> findReplay(
      TableMetadata base, String otherId, JobRecord job, Optional<JobRecord> accepted)
      throws SinkException {
    Optional<SharingRules.OtherWriter> found = findOtherWriter(base, otherId);
    if (found.isEmpty()) {
      return accepted.isPresent()
          ? Optional.empty()
          : Optional.of(
              "sink id %s has written table %s, and the record of its input is missing, so this sink might write its rows again"
                  .formatted(otherId, options.table()));
    }
    SharingRules.OtherWriter other = found.get();
    SharingRules rules = getContext().rules();
    Optional<String> input =
        accepted.isPresent()
            ? rules.findAddedReplay(
                other,
                accepted.get(),
                job.getSpec(),
                OwnershipChecks.listAddedSplitIds(accepted.get(), job))
            : rules.findReplayedInput(other, job.getSpec(), SharingRules.listSplitIds(job));
    if (input.isPresent() && accepted.isEmpty() && isBackfill(other, job)) {
      return Optional.empty();
    }
    String otherSink = "job %s (sink id %s)".formatted(other.job().getSpec().getName(), otherId);
    return input.map(
        name -> OwnershipChecks.describeReplay(job, name, options.table().toString(), otherSink));
  }

  /**
   * Returns whether {@code other} reads only input before this sink's start. It can commit first,
   * because an idle sink stores no record.
   */
  private boolean isBackfill(SharingRules.OtherWriter other, JobRecord job) {
    SharingRules rules = getContext().rules();
    SharingRules.OtherWriter own =
        new SharingRules.OtherWriter(
            job, /* isWriting= */ true, 1, other.table(), claim.sinkId().toString());
    JobSpec otherSpec = other.job().getSpec();
    return !other.sinkId().isEmpty()
        && !own.listStartSplits().isEmpty()
        && rules.describeBackfillOptions(own, otherSpec).isPresent()
        && rules
            .findReplayedInput(own, otherSpec, SharingRules.listSplitIds(other.job()))
            .isEmpty();
  }

  /**
   * Prefers the cluster's catalog. A job that only the table records counts as reading all of its
   * input, and as dropped, because an engine that writes two clusters reads its input twice.
   */
  private Optional<SharingRules.OtherWriter> findOtherWriter(TableMetadata base, String otherId)
      throws SinkException {
    String table = "table " + options.table();
    OwnershipContext.Catalog catalog = getContext().catalog();
    for (JobRecord known : catalog.listJobs()) {
      Optional<JobRecord> detail =
          selectTargets(known, otherId).findAny().isPresent()
              ? catalog.findJob(known.getLogId())
              : Optional.empty();
      if (detail.isPresent()) {
        // A replacement of that sink may still write under its id.
        return Optional.of(
            new SharingRules.OtherWriter(detail.get(), hasIcebergSink(known), 1, table, otherId));
      }
    }
    return RecordedWriter.readProperty(base, otherId)
        .map(writer -> writer.input().toBuilder().setDropped(true).build())
        .map(input -> new SharingRules.OtherWriter(input, /* isWriting= */ true, 1, table));
  }

  private OwnershipContext getContext() {
    return claim.ownershipContext().orElseThrow();
  }

  private boolean hasIcebergSink(JobRecord job) {
    String type = getContext().sink().getConnector().getType();
    return job.getTargetsList().stream()
        .filter(target -> !target.hasLastEpoch())
        .anyMatch(target -> target.getSpec().getConnector().getType().equalsIgnoreCase(type));
  }

  private static Stream<TargetRecord> selectTargets(JobRecord job, String sinkId) {
    return job.getTargetsList().stream().filter(target -> target.getSinkId().equals(sinkId));
  }

  private static String parseProgressId(String key) {
    return key.substring(key.lastIndexOf('.') + 1);
  }
}
