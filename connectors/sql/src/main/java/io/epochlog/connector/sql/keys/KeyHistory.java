package io.epochlog.connector.sql.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.keys.KeyChange.Kind;
import io.epochlog.connector.sql.keys.KeyChange.Order;
import io.epochlog.core.id.VnodeRange;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest change of one key in each vnode. The first is the one that the target table shows. */
public final class KeyHistory {
  /**
   * The offset of the {@link Kind} of the first change in an encoded history. Its vnode follows.
   */
  static final int KIND_OFFSET = 5;

  private static final int FORMAT_VERSION = 1;

  /** Recognizes the sink's version column by the index that a stored history has. */
  interface VersionIndexFilter {
    boolean isVersionIndex(int storedIndex) throws SQLException;
  }

  private final List<KeyChange> changes = new ArrayList<>(1);
  private final KeyOrderOptions options;
  private @Nullable KeyOrderRule rule;
  private boolean areVnodesSplits;

  /** Decodes {@code stored}. It counts as empty if it was written for another version column. */
  public KeyHistory(ByteString stored, KeyOrderOptions options) throws SQLException {
    this(stored, options, /* isOtherJob= */ false);
  }

  /** Another job's schema may have the same version column at another index. */
  public KeyHistory(ByteString stored, KeyOrderOptions options, boolean isOtherJob)
      throws SQLException {
    this(stored, options, index -> isOtherJob ? index >= 0 : index == options.versionIndex());
  }

  KeyHistory(ByteString stored, KeyOrderOptions options, VersionIndexFilter filter)
      throws SQLException {
    this.options = options;
    if (stored.isEmpty()) {
      return;
    }
    ByteArrayDataInput input = ByteStreams.newDataInput(stored.toByteArray());
    int formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new SQLException(
          "the key table has format version %d; expected %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    int changeCount = filter.isVersionIndex(input.readShort()) ? input.readUnsignedShort() : 0;
    for (int index = 0; index < changeCount; index++) {
      Kind kind = Kind.values()[input.readByte()];
      int vnode = input.readUnsignedShort();
      long epoch = input.readLong();
      String version = input.readUTF();
      changes.add(
          new KeyChange(kind, vnode, epoch, version.isEmpty() ? null : new BigDecimal(version)));
    }
  }

  /**
   * Encodes only a versioned delete that the table shows, as a change before every other position.
   */
  public byte[] encodeDeletedVersion() {
    return encodeChanges(
        changes.stream()
            .limit(1)
            .filter(change -> change.kind() == Kind.DELETE)
            .map(
                change ->
                    new KeyChange(Kind.DELETE, VnodeRange.MAX_VNODE_COUNT, -1, change.version()))
            .toList());
  }

  /** Returns the stored form. */
  public byte[] encodeChanges() {
    return encodeChanges(changes);
  }

  private byte[] encodeChanges(List<KeyChange> encoded) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT_VERSION);
    output.writeShort(options.versionIndex());
    output.writeShort(encoded.size());
    for (KeyChange change : encoded) {
      output.writeByte(change.kind().ordinal());
      output.writeShort(change.vnode());
      output.writeLong(change.epoch());
      output.writeUTF(change.version() == null ? "" : change.version().toString());
    }
    return output.toByteArray();
  }

  /** Sets the rule without which epochs do not order a delete that has no version. */
  public void setRule(@Nullable KeyOrderRule rule) {
    setRule(rule, /* areVnodesSplits= */ rule != null);
  }

  /** Different vnodes need not be splits if the table treats different keys of the log as equal. */
  void setRule(@Nullable KeyOrderRule rule, boolean areVnodesSplits) {
    this.rule = rule;
    this.areVnodesSplits = areVnodesSplits;
  }

  /** Records the next change of its vnode, which the table must apply if the result is NEWER. */
  public Order addChange(KeyChange next) {
    KeyChange previous = findChange(next.vnode());
    KeyChange change = next;
    if (previous == null) {
      changes.add(change);
    } else {
      if (next.version() == null) {
        change = new KeyChange(next.kind(), next.vnode(), next.epoch(), previous.version());
      } else if (previous.kind() != Kind.UNVERSIONED_DELETE
          && previous.version() != null
          && next.version().compareTo(previous.version()) < 0) {
        return Order.OLDER;
      }
      changes.set(changes.indexOf(previous), change);
    }
    Order order = compareToNewest(change.vnode());
    if (order == Order.NEWER) {
      changes.remove(change);
      if (next.kind() == Kind.UNVERSIONED_DELETE) {
        // The key may return to one of these vnodes with a lower version.
        changes.removeIf(
            other -> other.epoch() < next.epoch() && next.isSeparatedFrom(other, rule));
      }
      changes.addFirst(change);
    }
    return order;
  }

  /** Returns the order of the change of {@code vnode} relative to the one that the table shows. */
  public Order compareToNewest(int vnode) {
    KeyChange newest = changes.getFirst();
    if (newest.vnode() == vnode) {
      return Order.NEWER;
    }
    KeyChange change = requireNonNull(findChange(vnode));
    Order order = change.compareAge(newest, rule, areVnodesSplits);
    return order == Order.UNKNOWN
            && options.unorderedRows() == KeyOrderOptions.UnorderedRows.BY_POSITION
        ? change.comparePosition(newest)
        : order;
  }

  /** Returns the change that the table shows, unless the history is empty. */
  public @Nullable KeyChange findNewest() {
    return changes.isEmpty() ? null : changes.getFirst();
  }

  /** Returns whether the table shows the change of {@code vnode}. */
  public boolean isNewest(int vnode) {
    return changes.getFirst().vnode() == vnode;
  }

  private @Nullable KeyChange findChange(int vnode) {
    for (KeyChange change : changes) {
      if (change.vnode() == vnode) {
        return change;
      }
    }
    return null;
  }
}
