package io.epochlog.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NodeVersionsTest {
  @Test
  void advertisesTheVersionOfTheBuild() {
    assertThat(Path.of("pom.xml"))
        .content()
        .containsIgnoringWhitespaces(
            "<artifactId>epochlog-parent</artifactId><version>"
                + NodeVersions.CURRENT.getRelease()
                + "</version>");
  }
}
