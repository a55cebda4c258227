package io.epochlog.connector.kafka.source.topic;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.client.connector.Split;
import java.io.IOException;
import java.util.List;

/**
 * What a partition's offset says about the placement of its records; see {@code PlacementCheck}.
 *
 * @param generation a claim of another generation than the job's is void
 * @param rules each of these places every saved record of the generation
 * @param isAgreed whether a checkpoint has shown that all partitions share one of the rules
 * @param isPartial whether an earlier release has saved records that {@code rules} may not place
 * @param proposalId a random number while the partition waits to save records that only {@code
 *     proposedRules} place; otherwise 0
 */
public record PlacementClaim(
    int generation,
    PlacementRules rules,
    boolean isAgreed,
    boolean isPartial,
    long proposalId,
    PlacementRules proposedRules) {
  /** Creates a claim without a proposal. */
  public PlacementClaim(int generation, PlacementRules rules, boolean isAgreed, boolean isPartial) {
    this(generation, rules, isAgreed, isPartial, 0, rules);
  }

  /** Returns the claim of {@code split} in the job's generation. */
  public static PlacementClaim getClaim(KafkaOptions options, Split split) {
    PartitionHistory history = new PartitionHistory(split.offset());
    PlacementClaim saved = history.getClaim();
    int generation = options.state().placementGeneration();
    if (saved != null && saved.generation == generation) {
      return saved;
    }
    long startOffset = options.state().getStartPosition(Integer.parseInt(split.id())).offset();
    boolean isPartial = saved == null && options.state().getPosition(split).offset() > startOffset;
    int formerMask = generation == 0 ? history.getFormerPartitionerMask() : 0;
    PlacementRules rules =
        formerMask == 0 ? PlacementRules.ALL : new PlacementRules(formerMask, null, 0);
    return new PlacementClaim(generation, rules, /* isAgreed= */ false, isPartial);
  }

  public static List<PlacementClaim> getClaims(KafkaOptions options, List<Split> splits) {
    return splits.stream().map(split -> getClaim(options, split)).toList();
  }

  /** Returns the rules that place the saved records of all {@code splits}. */
  public static PlacementRules intersectRules(KafkaOptions options, List<Split> splits) {
    return intersectRules(getClaims(options, splits));
  }

  public static PlacementRules intersectRules(List<PlacementClaim> claims) {
    return claims.stream()
        .map(PlacementClaim::rules)
        .reduce(PlacementRules.ALL, PlacementRules::intersectWith);
  }

  /** Reads what {@link #writeClaim} has written. */
  public static PlacementClaim readClaim(CodedInputStream input) throws IOException {
    PlacementClaim claim =
        new PlacementClaim(
            input.readInt32(), PlacementRules.readRules(input), input.readBool(), input.readBool());
    long proposalId = input.readInt64();
    return proposalId == 0
        ? claim
        : claim.withProposal(proposalId, PlacementRules.readRules(input));
  }

  /** Appends the claim to an offset. */
  public void writeClaim(CodedOutputStream output) throws IOException {
    output.writeInt32NoTag(generation);
    rules.writeRules(output);
    output.writeBoolNoTag(isAgreed);
    output.writeBoolNoTag(isPartial);
    output.writeInt64NoTag(proposalId);
    if (hasProposal()) {
      proposedRules.writeRules(output);
    }
  }

  public boolean hasProposal() {
    return proposalId != 0;
  }

  public PlacementClaim withProposal(long id, PlacementRules proposed) {
    return new PlacementClaim(generation, rules, isAgreed, isPartial, id, proposed);
  }

  public PlacementClaim withoutProposal() {
    return withRules(rules, isAgreed);
  }

  public PlacementClaim withRules(PlacementRules newRules, boolean agreed) {
    return new PlacementClaim(generation, newRules, agreed, isPartial);
  }
}
