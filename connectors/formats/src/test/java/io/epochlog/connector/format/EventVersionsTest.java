package io.epochlog.connector.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The versions that a sink gets from Debezium's positions and times. */
class EventVersionsTest {
  @ParameterizedTest
  @CsvSource({"true, 50", "false, 40"})
  void raisesAChangeThatOverlapsTheSnapshotOnlyForAVersionedSink(
      boolean hasVersions, long expectedVersion) {
    DecoderFixture fixture = createEventFixture("lsn int64 $event.source.lsn");
    fixture.getSnapshotVersions().configureAdjustment(hasVersions, /* mayShareKeys= */ false);
    String event = "{'op':'%s','before':{'id':1},'after':{'id':1},'source':{'lsn':%d}}";
    assertThat(fixture.decodeText(null, event.formatted("r", 50))).isEqualTo("INSERT 1|50");

    assertThat(fixture.decodeText(null, event.formatted("u", 40)))
        .isEqualTo("UPDATE_AFTER 1|" + expectedVersion);
    assertThat(fixture.decodeText(null, event.formatted("d", 40)))
        .isEqualTo("DELETE 1|" + expectedVersion);
    assertThat(fixture.decodeText(null, event.formatted("r", 45)))
        .as("a later snapshot, whose clock is behind")
        .isEqualTo("INSERT 1|" + (hasVersions ? 50 : 45));
    assertThat(fixture.decodeText(null, event.formatted("c", 60))).isEqualTo("INSERT 1|60");
    assertThat(fixture.getSnapshotVersions().hasLowerSavedVersion()).isEqualTo(!hasVersions);
  }

  /** PostgreSQL logs an insert before it waits for the transaction that deletes its key. */
  @ParameterizedTest
  @CsvSource({"true, -1, 50", "true, 1, 40", "true, 2, 40", "false, -1, 40"})
  void raisesAnInsertAboveADeleteThatNoTombstoneFollows(
      boolean hasVersions, long tombstoneOffset, long expectedVersion) {
    DecoderFixture fixture = createEventFixture("lsn int64 $event.source.lsn");
    fixture.getSnapshotVersions().configureAdjustment(hasVersions, /* mayShareKeys= */ false);
    fixture.setOffset(0).decodeText("{'id':1}", formatEvent("d", 50));
    if (tombstoneOffset >= 0) {
      fixture.setOffset(tombstoneOffset).decodeText("{'id':1}", null);
    }

    assertThat(fixture.setOffset(3).decodeText("{'id':1}", formatEvent("c", 40)))
        .isEqualTo("INSERT 1|" + expectedVersion);
    assertThat(fixture.getSnapshotVersions().hasLowerSavedVersion()).isEqualTo(!hasVersions);
  }

  /** The tombstone has no version, so no sink could order it against another partition's row. */
  @ParameterizedTest
  @CsvSource({"true, 1, ''", "true, 2, DELETE 2|null", "false, 1, DELETE 1|null"})
  void omitsTheTombstoneOfADeleteEventAfterAPartitionIncrease(
      boolean hasGrown, int tombstoneId, String expectedRows) {
    DecoderFixture fixture = createEventFixture("lsn int64 $event.source.lsn");
    fixture
        .getSnapshotVersions()
        .configureAdjustment(/* hasVersionedSink= */ true, /* mayShareKeys= */ false);
    fixture.getSnapshotVersions().setHasMovedKeys(hasGrown);
    fixture.setOffset(0).decodeText("{'id':1}", formatEvent("d", 50));

    assertThat(fixture.setOffset(1).decodeText("{'id':%d}".formatted(tombstoneId), null))
        .isEqualTo(expectedRows);
    assertThat(fixture.setOffset(2).decodeText("{'id':1}", formatEvent("c", 40)))
        .isEqualTo(hasGrown ? "INSERT 1|50" : "INSERT 1|40");
  }

  /** A raised change would win against its key's later one in another partition. */
  @ParameterizedTest
  @CsvSource({"true, u, UPDATE_AFTER", "true, c, INSERT", "false, c, INSERT"})
  void raisesNoChangeAboveTheDeleteOfAnotherKey(
      boolean hasVersions, String operation, String expectedOperation) {
    DecoderFixture fixture = createVersionedFixture(hasVersions);
    fixture.decodeText(null, formatEvent("d", 50).replace("'id':1", "'id':2"));

    assertThat(fixture.decodeText(null, formatEvent(operation, 40)))
        .isEqualTo(expectedOperation + " 1|40");
    assertThat(fixture.getSnapshotVersions().hasLowerSavedVersion()).isFalse();
  }

  @Test
  void raisesAWaitingInsertAfterARecovery() throws IOException {
    assertThat(decodeInsertAfterDeletes(RecentDeletes.MAX_STORED_KEY_COUNT, /* recovers= */ true))
        .isEqualTo("INSERT 1|70");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "17, true", "1025, false"})
  void ordersAWaitingInsertAfterADeleteThatItsReaderLacks(int deleteCount, boolean recovers)
      throws IOException {
    String result = decodeInsertAfterDeletes(deleteCount, recovers);

    ExpectedFailure.assertFailsWith(
        "INSERT 1|60", () -> assertThat(result).matches("INSERT 1\\|7\\d|rejected.*"));
  }

  /** The first delete has the insert's key. Without a delete, that is in another partition. */
  private static String decodeInsertAfterDeletes(int deleteCount, boolean recovers)
      throws IOException {
    DecoderFixture fixture = createVersionedFixture(/* hasVersions= */ true);
    for (int id = 1; id <= deleteCount; id++) {
      fixture.decodeText(null, formatEvent("d", 70).replace("'id':1", "'id':" + id));
    }
    if (recovers) {
      ByteString.Output offset = ByteString.newOutput();
      CodedOutputStream output = CodedOutputStream.newInstance(offset);
      fixture.getSnapshotVersions().writeVersions(output);
      output.flush();
      fixture = createVersionedFixture(/* hasVersions= */ true);
      fixture.getSnapshotVersions().readVersions(offset.toByteString().newCodedInput());
    }
    return fixture.decodeText(null, formatEvent("c", 60));
  }

  private static DecoderFixture createVersionedFixture(boolean hasVersions) {
    DecoderFixture fixture = createEventFixture("lsn int64 $event.source.lsn");
    fixture.getSnapshotVersions().configureAdjustment(hasVersions, /* mayShareKeys= */ false);
    return fixture;
  }

  @Test
  void givesAnIncrementalSnapshotBeforeTheFirstCommitThePositionOfTheStream() {
    assertThat(
            createVersionedFixture(/* hasVersions= */ true)
                .decodeText(
                    null, "{'op':'r','after':{'id':1},'source':{'sequence':'[null,\\'50\\']'}}"))
        .isEqualTo("INSERT 1|50");
  }

  @ParameterizedTest
  @CsvSource({"true, 50, 50", "false, null, 40"})
  void givesAnIncrementalSnapshotThePositionOfTheLastCommit(
      boolean hasVersions, String snapshotVersion, long laterVersion) {
    DecoderFixture fixture = createEventFixture("lsn int64 $event.source.lsn");
    fixture.getSnapshotVersions().configureAdjustment(hasVersions, /* mayShareKeys= */ false);

    assertThat(
            fixture.decodeText(
                null,
                "{'op':'r','after':{'id':1},'source':{'lsn':null,'sequence':'[\\'50\\',null]'}}"))
        .isEqualTo("INSERT 1|" + snapshotVersion);
    assertThat(fixture.getSnapshotVersions().hasLowerSavedVersion()).isEqualTo(!hasVersions);
    assertThat(fixture.decodeText(null, formatEvent("u", 40)))
        .isEqualTo("UPDATE_AFTER 1|" + laterVersion);
  }

  /** The sink's version is lsn, by which the delete follows the snapshot. */
  @Test
  void appliesADeleteThatOverlapsTheSnapshotOnlyInItsTime() {
    DecoderFixture fixture =
        new DecoderFixture(
                "id int64", "lsn int64 $event.source.lsn", "ts int64 $event.source.ts_ms")
            .setOption("envelope", "debezium");
    fixture
        .getSnapshotVersions()
        .configureAdjustment(/* hasVersionedSink= */ true, /* mayShareKeys= */ true);
    fixture.decodeText(null, "{'op':'r','after':{'id':1},'source':{'lsn':50,'ts_ms':9}}");

    String result =
        fixture.decodeText(null, "{'op':'d','before':{'id':1},'source':{'lsn':60,'ts_ms':8}}");

    ExpectedFailure.assertFailsWith(
        "debezium.overlapping_deletes", () -> assertThat(result).startsWith("DELETE"));
  }

  private static String formatEvent(String operation, long lsn) {
    return "{'op':'%s','before':{'id':1},'after':{'id':1},'source':{'lsn':%d}}"
        .formatted(operation, lsn);
  }

  @Test
  void ordersTheDeleteOfAChangedPrimaryKeyBeforeItsInsert() {
    DecoderFixture fixture =
        createEventFixture("lsn int64 $event.source.lsn").setOption("debezium.full_before", "true");
    fixture
        .getSnapshotVersions()
        .configureAdjustment(/* hasVersionedSink= */ true, /* mayShareKeys= */ true);
    String event = "{'op':'d','before':{'id':1},'source':{'lsn':50}}";

    assertThat(fixture.decodeText(null, event)).isEqualTo("DELETE 1|50");
    assertThat(fixture.setHeaderName("__debezium.newkey").decodeText(null, event))
        .isEqualTo("DELETE 1|49");
  }

  /** A raised delete would win against the key's later insert in another partition. */
  @Test
  void stopsAtAnOverlappingDeleteWhoseKeyMayBeInSeveralPartitions() {
    DecoderFixture fixture = readSnapshotWithOtherKey(/* appliesDeletes= */ false);
    String event = "{'op':'%s','before':{'id':1},'after':{'id':%d},'source':{'lsn':%d}}";

    assertThat(fixture.decodeText(null, event.formatted("u", 1, 40)))
        .isEqualTo("UPDATE_AFTER 1|50");
    assertThat(fixture.decodeText(null, event.formatted("u", 2, 41)))
        .contains("debezium.overlapping_deletes");
    String error = fixture.decodeText(null, event.formatted("d", 1, 42));
    assertThat(error).contains("debezium.overlapping_deletes");
    assertThat(DebeziumOptions.isRequestedBy(error)).isTrue();
    assertThat(fixture.decodeText(null, event.formatted("d", 1, 50))).isEqualTo("DELETE 1|50");
  }

  @Test
  void appliesAnOverlappingDeleteOfASnapshotRowOnRequest() {
    assertThat(
            readSnapshotWithOtherKey(/* appliesDeletes= */ true)
                .decodeText(null, "{'op':'d','before':{'id':1},'source':{'lsn':40}}"))
        .isEqualTo("DELETE 1|50");
  }

  private static DecoderFixture readSnapshotWithOtherKey(boolean appliesDeletes) {
    DecoderFixture fixture =
        createEventFixture("lsn int64 $event.source.lsn")
            .setOption("debezium.full_before", "true")
            .setOption("debezium.overlapping_deletes", Boolean.toString(appliesDeletes));
    fixture
        .getSnapshotVersions()
        .configureAdjustment(/* hasVersionedSink= */ true, /* mayShareKeys= */ true);
    assertThat(fixture.decodeText(null, "{'op':'r','after':{'id':1},'source':{'lsn':50}}"))
        .isEqualTo("INSERT 1|50");
    return fixture;
  }

  private static DecoderFixture createEventFixture(String column) {
    return new DecoderFixture("id int64", column).setOption("envelope", "debezium");
  }
}
