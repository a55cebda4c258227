package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochlog.client.assignment.JobSources;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a connector gets that implements only the required methods. */
class PluginDefaultsTest {
  private static final Schema SCHEMA =
      new Schema(List.of(new Column("id", ColumnType.parse("int64"))), List.of("id"));

  private final Plugin plugin = new Plugin();

  @TempDir Path directory;

  @Test
  void updatesOnlyTheCommonKeysAndCarriesOverResolvedOnes() throws IOException {
    ConnectorOptions typed = createOptions().withOption("queue", "a");
    SourceState state = createState(typed.withOption("partitioned_by_key", "true"));

    ConnectorOptions updated =
        plugin.resolveUpdate(state, typed.withOption("rows_per_second", "5")).options();
    assertThat(updated.findChangedKeys(state.options()))
        .containsExactly("partitioned_by_key", "rows_per_second");
    for (String key : List.of("queue", "session")) {
      assertThatThrownBy(() -> plugin.resolveUpdate(state, typed.withOption(key, "b")))
          .isInstanceOfSatisfying(
              InvalidOptionException.class, error -> assertThat(error.getKey()).isEqualTo(key));
    }
  }

  @Test
  void treatsASharedSplitAsAReplay() throws IOException {
    SourceState state = createState(createOptions());
    ConnectorOptions changed = createOptions().withOption("timeout", "1s");

    assertThat(plugin.findReplayedInput(state, changed, List.of("0"))).contains("split 0");
    assertThat(plugin.findReplayedInput(state, changed, List.of("1"))).isEmpty();
  }

  @Test
  void identifiesATargetByItsNormalizedOptions() throws IOException {
    Path file = Files.createFile(directory.resolve("out.db"));
    ConnectorOptions options = createOptions().withOption("path", file.toString());

    assertThat(plugin.identifyTargets(options, SCHEMA))
        .isEqualTo(plugin.identifyTargets(options.withOption("path", "./out.db"), SCHEMA))
        .doesNotContainAnyElementsOf(
            plugin.identifyTargets(options.withOption("table", "b"), SCHEMA));
  }

  @Test
  void resolvesAPathOptionWhoseFileDoesNotExistYet() {
    ConnectorOptions options = createOptions().withOption("output", "out.db");

    assertThat(plugin.identifyTargets(options, SCHEMA))
        .isEqualTo(plugin.identifyTargets(options.withOption("output", "./out.db"), SCHEMA))
        .doesNotContainAnyElementsOf(
            plugin.identifyTargets(options.withBaseDirectory(directory.resolve("other")), SCHEMA));
  }

  @Test
  void derivesTheRequirementsOfASinkThatWasStoredWithoutThem() {
    SinkSpec stored = SinkSpec.newBuilder().setConnector(createOptions().toSpec()).build();
    ConnectorRegistry connectors = new ConnectorRegistry(List.of(), List.of(plugin));

    assertThat(
            JobSources.collectRequirements(
                connectors,
                JobSpec.newBuilder().setSchema(Schemas.toMessage(SCHEMA)).build(),
                List.of(stored)))
        .containsExactly(InputRequirement.KEY_ORDER, InputRequirement.EVERY_RECORD);
  }

  @Test
  void demandsFixedSplitsForAKeyedSinkThatCannotCheckUnlessTheSourceChecks() {
    SinkSpec sink =
        SinkSpec.newBuilder()
            .setConnector(createOptions().toSpec())
            .addInputRequirements("KEY_ORDER")
            .build();
    ConnectorRegistry connectors = new ConnectorRegistry(List.of(), List.of(plugin));
    JobSpec.Builder job = JobSpec.newBuilder().setSchema(Schemas.toMessage(SCHEMA));

    job.getSourceBuilder().setChecksKeyPlacement(false);
    assertThat(JobSources.collectRequirements(connectors, job.build(), List.of(sink)))
        .containsExactly(InputRequirement.KEY_ORDER, InputRequirement.FIXED_SPLIT_PER_KEY);
    job.getSourceBuilder().setChecksKeyPlacement(true);
    assertThat(JobSources.collectRequirements(connectors, job.build(), List.of(sink)))
        .containsExactly(InputRequirement.KEY_ORDER);
  }

  private ConnectorOptions createOptions() {
    return ConnectorOptions.create(plugin.getType(), directory);
  }

  private SourceState createState(ConnectorOptions typed) {
    Split split = new Split("0", new VnodeRange(0, 1), ByteString.copyFromUtf8("7"));
    return new SourceState(plugin.resolveOptions(typed), List.of(split), true, SCHEMA, false);
  }

  private static final class Plugin implements SourceFactory, SinkFactory, Sink {
    @Override
    public String getType() {
      return "plugin";
    }

    @Override
    public ConnectorOptions resolveOptions(ConnectorOptions options) {
      return options.withOption(
          "session", options.getString("session", UUID.randomUUID().toString()));
    }

    @Override
    public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Sink createSink(ConnectorOptions options, Schema schema) {
      options.findString("output").ifPresent(value -> options.getPath("output"));
      return this;
    }

    @Override
    public int getMaxConnections() {
      return 1;
    }

    @Override
    public boolean requiresKeyOrder() {
      return true;
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      throw new UnsupportedOperationException();
    }
  }
}
