package io.epochlog.client.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.ConnectorSpec;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectorRegistryTest {
  private final ConnectorRegistry registry = new ConnectorRegistry(List.of(), List.of());

  @Test
  void listsExternalAmongTheSourceTypes() {
    assertThatThrownBy(() -> registry.getSourceFactory("extrenal"))
        .hasMessageContaining("did you mean \"external\"? Expected one of: external");
  }

  @Test
  void copiesOfOptionsKeepTheFeatureLevel() {
    ConnectorOptions options =
        registry
            .withFeatureLevel(FeatureLevel.V0_3)
            .createOptions(ConnectorSpec.getDefaultInstance());

    assertThat(options.withOption("key", "value").withBaseDirectory(Path.of(".")).getFeatureLevel())
        .isEqualTo(FeatureLevel.V0_3);
  }
}
