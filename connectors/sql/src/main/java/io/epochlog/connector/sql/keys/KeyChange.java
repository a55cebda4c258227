package io.epochlog.connector.sql.keys;

import io.epochlog.client.connector.KeyOrderRule;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What orders one row among the rows of its key in other vnodes.
 *
 * @param version null without a version column. For {@link Kind#UNVERSIONED_DELETE} it is a lower
 *     bound: the version of the key's previous row in the same vnode, if there is one.
 */
public record KeyChange(Kind kind, int vnode, long epoch, @Nullable BigDecimal version) {
  /** The ordinals are stored. */
  public enum Kind {
    UPSERT,
    DELETE,
    UNVERSIONED_DELETE
  }

  /** The position of one change relative to another. */
  public enum Order {
    OLDER,
    NEWER,
    UNKNOWN
  }

  /**
   * Returns the order of this change relative to {@code other}, which is in another vnode.
   *
   * @param rule null if the job's order barriers are unknown
   * @param areSplits whether the two vnodes are different splits, and not two spellings of a key
   */
  Order compareAge(KeyChange other, @Nullable KeyOrderRule rule, boolean areSplits) {
    if ((kind == Kind.UNVERSIONED_DELETE || other.kind == Kind.UNVERSIONED_DELETE)
        && isSeparatedFrom(other, rule)) {
      // As within one vnode, versions restart after such a delete.
      return comparePosition(other);
    }
    if (kind == Kind.UPSERT && other.kind != Kind.UPSERT) {
      return switch (other.compareAge(this, rule, areSplits)) {
        case OLDER -> Order.NEWER;
        case NEWER -> Order.OLDER;
        case UNKNOWN -> Order.UNKNOWN;
      };
    }
    if (areSplits
        && kind == Kind.UNVERSIONED_DELETE
        && other.kind == Kind.UPSERT
        && !reachesVersionOf(other)) {
      // Splits are read at independent speeds, so only a barrier makes their epochs an order.
      return Order.UNKNOWN;
    }
    // Two deletes have the same result in either order.
    boolean areDeletes = other.kind != Kind.UPSERT;
    if (version == null || other.version == null) {
      // A delete that was saved first may be newer all the same, if the row's split was lagging.
      boolean isKnown = other.version == null ? epoch != other.epoch : epoch > other.epoch;
      return isKnown || areDeletes ? comparePosition(other) : Order.UNKNOWN;
    }
    int versionOrder = version.compareTo(other.version);
    if (versionOrder == 0 && (kind == Kind.UPSERT || areDeletes)) {
      return comparePosition(other);
    }
    if (versionOrder >= 0) {
      return Order.NEWER;
    }
    return kind != Kind.UNVERSIONED_DELETE || areDeletes || epoch < other.epoch
        ? Order.OLDER
        : Order.UNKNOWN;
  }

  /** Returns whether an order barrier lies between this change and {@code other}. */
  boolean isSeparatedFrom(KeyChange other, @Nullable KeyOrderRule rule) {
    return rule != null && !rule.findUnorderedEpochs(epoch).contains(other.epoch);
  }

  private boolean reachesVersionOf(KeyChange other) {
    return version != null && other.version != null && version.compareTo(other.version) >= 0;
  }

  /** Orders by epoch and then by vnode. */
  Order comparePosition(KeyChange other) {
    boolean isNewer = epoch == other.epoch ? vnode > other.vnode : epoch > other.epoch;
    return isNewer ? Order.NEWER : Order.OLDER;
  }
}
