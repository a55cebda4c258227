package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sink has reported 20 rows in the table january, whose id is 1. */
class OptionHistoryTest extends StateMachineFixture {
  @BeforeEach
  void deliverRows() {
    updateSink("old-server", "january");
    claimVnodes("1", 0);
    deliverEpoch();
    deliverEpoch();
  }

  @Test
  void replaysUpToTheFirstClaimAfterTheUpdateOnThePresentServer() throws IOException {
    commitEpoch();
    commitEpoch();
    updateSink("new-server", "february");
    assertThat(claimVnodes("2", 30)).as("the backlog has no end").isEmpty();
    assertThat(listAssignedOptions()).containsExactly("new-server", "february");
    deliverEpoch();

    requestRewind(RewindSinkRequest.newBuilder());
    long generation = getReaderGeneration();
    claimVnodes("2", 10);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    assertThat(getReaderGeneration()).isGreaterThan(generation);
    assertThat(listAssignedOptions()).containsExactly("new-server", "january");
    assertThat(claimVnodes("1", 10)).as("with the unreported commit").containsExactly(30L);
    assertThat(claimVnodes("1", 30)).isEmpty();
    assertThat(listAssignedOptions()).containsExactly("new-server", "february");
  }

  @Test
  void replaysRowsThatWereLostBeforeTheFirstClaimAfterTheUpdate() {
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("2", 10)).containsExactly(20L);
    assertThat(listAssignedOptions()).contains("january");
  }

  @Test
  void keepsThePresentOptionsIfOnlyLaterRowsAreLost() {
    updateSink("old-server", "february");
    claimVnodes("2", 20);
    deliverEpoch();
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("2", 20)).isEmpty();
    assertThat(listAssignedOptions()).contains("february");
  }

  @Test
  void replaysWithoutAnAddedColumnInARenamedTable() {
    ColumnMessage.Builder column = ColumnMessage.newBuilder().setName("tier").setType("string");
    applyCommand(
        Command.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setAddedColumn(column)));
    claimVnodes("1", 20);
    deliverEpoch();
    updateSink("old-server", "renamed");
    claimVnodes("1", 30);
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("1", 10)).containsExactly(20L);
    assertThat(listAssignedOptions()).contains("renamed");
    assertThat(createAssignment().getJob().getSchema().getColumnsList()).isEmpty();
  }

  @Test
  void appliesThePresentOptionsOnRequestOrInANewTrustedTarget() {
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    assertThat(claimVnodes("2", 0)).isEmpty();

    deliverEpoch();
    updateSink("old-server", "march");
    claimVnodes("3", 30);
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    assertThat(claimVnodes("3", 10)).containsExactly(30L);
    requestRewind(RewindSinkRequest.newBuilder().setUseCurrentOptions(true));
    assertThat(claimVnodes("3", 10)).isEmpty();
    assertThat(listAssignedOptions()).contains("march");
  }

  @Test
  void forgetsTheOptionsOfReleasedRows() {
    updateSink("old-server", "february");
    claimVnodes("2", 20);
    assertThat(getSink().toRecord().getFormerOptionsList()).hasSize(1);

    deliverEpochs(20);

    assertThat(getSink().toRecord().getFormerOptionsList()).isEmpty();
  }

  private void updateSink(String url, String table) {
    SinkSpec.Builder spec = getSink().getSpec().toBuilder().clearConnector();
    spec.getConnectorBuilder().addOptionsBuilder().setKey("url").addValues(url);
    spec.getConnectorBuilder().addOptionsBuilder().setKey("table").addValues(table);
    applyCommand(
        Command.newBuilder()
            .setUpdateSink(
                UpdateSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName(SINK_ID)
                    .setSpec(spec)));
  }

  private ReaderAssignment createAssignment() {
    ReaderAssignment.Builder assignment =
        ReaderAssignment.newBuilder().setJob(getLog().getSpec()).setSink(getSink().getSpec());
    getSink().applyFormerOptions(getLog().getAllVnodes(), assignment);
    return assignment.build();
  }

  private List<String> listAssignedOptions() {
    return createAssignment().getSink().getConnector().getOptionsList().stream()
        .map(option -> option.getValues(0))
        .toList();
  }

  /** Returns the end sequences of the accepted claim. */
  private List<Long> claimVnodes(String tableId, long nextSequence) {
    RecordClaim.Builder command =
        RecordClaim.newBuilder()
            .setLogId(LOG_ID)
            .setSinkId(SINK_ID)
            .setGeneration(getReaderGeneration())
            .setVnodes(VnodeRanges.toMessage(getLog().getAllVnodes()));
    ClaimReport.Builder claim = command.getClaimBuilder().addNextSequences(nextSequence);
    claim.getStoreBuilder().setSystemId("7").setTableName(tableId).setTableId(tableId);
    applyCommand(Command.newBuilder().setRecordClaim(command));
    ClaimReview review =
        new ClaimReview(getLog(), getSink(), getLog().getAllVnodes(), claim.build());
    assertThat(review.getVerdict().hasAccepted()).isTrue();
    return review.getVerdict().getEndSequencesList();
  }

  private void requestRewind(RewindSinkRequest.Builder request) {
    request.setRewindNumber(getSink().getClaims().getRewindCount() + 1);
    applyCommand(
        Command.newBuilder().setRewindSink(request.setJobName("job").setSinkName(SINK_ID)));
  }
}
