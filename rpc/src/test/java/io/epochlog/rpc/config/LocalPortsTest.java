package io.epochlog.rpc.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LocalPortsTest {
  @Test
  void choosesPortsBelowTheEphemeralRangeIfTheyFit() {
    assertThat(LocalPorts.chooseMinPort(32_768)).isEqualTo(20_000);
    assertThat(LocalPorts.chooseMinPort(16_384)).isEqualTo(4_384);
    assertThat(LocalPorts.chooseMinPort(1_024)).isEqualTo(20_000);
  }
}
