package io.epochlog.connector.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ReturnPeriodTest {
  private final FailoverGracePeriod period = new FailoverGracePeriod();

  @Test
  void endsOnAConnectionThatIsRarelyChecked() {
    assertThat(recordContact("a", 0, 0)).isTrue();
    assertThat(recordContact("a", 0, 300)).isFalse();
    assertThat(recordContact("a", 0, 600)).isFalse();
  }

  @Test
  void endsAcrossBriefConnections() {
    for (int second = 0; second < 90; second += 5) {
      assertThat(recordContact("a", second, second)).isEqualTo(second < 60);
    }
  }

  @Test
  void startsAgainAfterEachPauseAndOnAnotherHost() {
    recordContact("a", 0, 10);
    assertThat(recordContact("a", 80, 139)).isTrue();
    assertThat(recordContact("a", 80, 140)).isFalse();
    assertThat(recordContact("a", 200, 200)).isTrue();
    assertThat(recordContact("a", 200, 260)).isFalse();
    assertThat(recordContact("b", 261, 261)).isTrue();
  }

  @Test
  void startsAgainAfterABriefRestartOfTheServer() {
    assertThat(recordContact("a", 0, 100)).isFalse();
    assertThat(
            period.recordContact(
                "a",
                "later",
                Set.of(),
                TimeUnit.SECONDS.toNanos(104),
                TimeUnit.SECONDS.toNanos(104)))
        .isTrue();
  }

  @Test
  void startsAgainWhenAnotherHostStopsAnswering() {
    assertThat(recordContact("a", 0, 0, "c")).isTrue();
    assertThat(recordContact("a", 0, 100, "c")).isFalse();
    assertThat(recordContact("a", 0, 110, "b", "c")).isTrue();
    assertThat(recordContact("a", 0, 169, "b", "c")).isTrue();
    assertThat(recordContact("a", 0, 170, "b", "c")).isFalse();
  }

  private boolean recordContact(
      String host, long connectSecond, long nowSecond, String... unreachableHosts) {
    return period.recordContact(
        host,
        "start",
        Set.of(unreachableHosts),
        TimeUnit.SECONDS.toNanos(connectSecond),
        TimeUnit.SECONDS.toNanos(nowSecond));
  }
}
