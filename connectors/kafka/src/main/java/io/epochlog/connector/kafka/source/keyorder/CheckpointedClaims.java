package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the claims of all partitions from the last checkpoint, for one worker. Thread-safe. */
public final class CheckpointedClaims {
  private static final Executor DELAYED =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  /**
   * The claims of one checkpoint.
   *
   * @param savedRules the rules that place all saved records
   * @param commonRules those of them that are also in the proposals that can still succeed
   * @param majorityRules if there is no common rule, rules that over half of those proposals share
   */
  record Summary(
      PlacementRules savedRules,
      PlacementRules commonRules,
      PlacementRules majorityRules,
      Set<Long> proposalIds) {}

  private final KafkaOptions options;
  private CheckpointReader checkpoints = CompletableFuture::new;
  private @Nullable CompletableFuture<Summary> request;

  /** Creates an instance whose requests never complete, until it gets a checkpoint reader. */
  public CheckpointedClaims(KafkaOptions options) {
    this.options = options;
  }

  /** Sets the reader of the topic's splits, which are named by partition. */
  public synchronized void setCheckpointReader(CheckpointReader reader) {
    checkpoints = reader;
  }

  /** All partitions of the worker share a request, which a delay precedes to limit their rate. */
  synchronized CompletableFuture<Summary> requestSummary() {
    if (request == null || request.isDone()) {
      request =
          CompletableFuture.completedFuture(checkpoints)
              .thenComposeAsync(CheckpointReader::fetchSplits, DELAYED)
              .thenApplyAsync(splits -> summarizeClaims(PlacementClaim.getClaims(options, splits)));
    }
    return request;
  }

  static Summary summarizeClaims(List<PlacementClaim> claims) {
    PlacementRules saved = PlacementClaim.intersectRules(claims);
    PlacementRules common = saved;
    Set<Long> proposalIds = new HashSet<>();
    for (PlacementClaim claim : claims) {
      proposalIds.add(claim.proposalId());
      // A proposal that contradicts saved records fails, and need not fail the others.
      if (!saved.intersectWith(claim.proposedRules()).isEmpty()) {
        common = common.intersectWith(claim.proposedRules());
      }
    }
    return new Summary(
        saved, common, common.isEmpty() ? findMajorityRules(saved, claims) : common, proposalIds);
  }

  private static PlacementRules findMajorityRules(
      PlacementRules saved, List<PlacementClaim> claims) {
    List<PlacementRules> proposals =
        claims.stream()
            .filter(PlacementClaim::hasProposal)
            .map(claim -> saved.intersectWith(claim.proposedRules()))
            .filter(rules -> !rules.isEmpty())
            .toList();
    for (PlacementRules first : new LinkedHashSet<>(proposals)) {
      PlacementRules shared = first;
      int supporterCount = 0;
      for (PlacementRules proposal : proposals) {
        if (!shared.intersectWith(proposal).isEmpty()) {
          shared = shared.intersectWith(proposal);
          supporterCount++;
        }
      }
      if (2 * supporterCount > proposals.size()) {
        return shared;
      }
    }
    return PlacementRules.NONE;
  }
}
