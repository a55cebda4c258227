package io.epochlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.Main;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class IncompleteOutputTest {
  @Test
  void jobHistoryFailsIfRequestedCheckpointsWereEvicted() {
    List<CheckpointRecord> fullHistory =
        LongStream.range(100, 10_100)
            .mapToObj(epoch -> CheckpointRecord.newBuilder().setEpoch(epoch).build())
            .toList();

    JobCommand.checkHistoryStart(fullHistory, 0);
    JobCommand.checkHistoryStart(fullHistory, 99);
    JobCommand.checkHistoryStart(fullHistory.subList(0, 10), 98);
    assertThatThrownBy(() -> JobCommand.checkHistoryStart(fullHistory, 98))
        .hasMessageContaining("begins at epoch 100");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void commandFailsOnAFullDiskButNotOnAClosedPipe() throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "log",
            "--help");
    Process piped = command.start();
    piped.getInputStream().close();
    assertThat(piped.waitFor()).isZero();

    Process redirected = command.redirectOutput(Path.of("/dev/full").toFile()).start();

    assertThat(redirected.getErrorStream()).asString(StandardCharsets.UTF_8).contains("incomplete");
    assertThat(redirected.waitFor()).isOne();
  }
}
