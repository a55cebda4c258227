package io.epochlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignCpuMeterTest {
  @TempDir Path procDirectory;

  @Test
  void subtractsIdleTimeAndTheOwnProcess() throws IOException {
    ForeignCpuMeter meter = new ForeignCpuMeter(procDirectory);
    assertThat(meter.measurePercent()).isZero();
    Files.createDirectory(procDirectory.resolve("self"));
    writeCounters("100 0 100 100 100 0 0 0 0 0", "10 10");
    meter.measurePercent();

    writeCounters("160 0 110 115 105 0 0 10 0 0", "25 15");

    assertThat(meter.measurePercent()).isEqualTo(60);
  }

  private void writeCounters(String machineTicks, String processTicks) throws IOException {
    Files.writeString(procDirectory.resolve("stat"), "cpu  " + machineTicks + "\ncpu0 0\n");
    Files.writeString(
        procDirectory.resolve("self/stat"),
        "7 (a b) c) S 1 7 7 0 -1 0 0 0 0 0 " + processTicks + " 0 0\n");
  }
}
