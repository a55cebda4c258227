package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyChangeCheckTest {
  /**
   * In {@code changelog}, {@code -a} is an UPDATE_BEFORE of key a, {@code +a} an UPDATE_AFTER,
   * {@code |} a barrier, and {@code R} a restore. The oldest record that remains held then times
   * out.
   */
  @ParameterizedTest
  @CsvSource({
    "-a +b |, true",
    "-a | | +b |, true",
    "-a | R +b | R, true",
    "-a +b | -b +a |, true",
    "-a | +b -c | +c -d | +d |, true",
    "+c | -a +b |, true",
    "-a |, false",
    "-a -b +b | R, false",
    "+b | -a |, false",
    "-a | -b +c | -d +e |, false",
    "-a +b | +c | R, false"
  })
  void onlyKeyChangesMayTimeOut(String changelog, boolean expectedResult) {
    KeyChangeCheck check = new KeyChangeCheck();
    Map<String, Long> intervalsByHeldKey = new HashMap<>();
    long lastBarrierId = 0;
    for (String event : Splitter.on(' ').split(changelog)) {
      UpdateReport report = new UpdateReport();
      if (event.equals("|")) {
        assertThat(check.tryApplyReports(++lastBarrierId)).isTrue();
      } else if (event.equals("R")) {
        long[] state = check.toState();
        check = new KeyChangeCheck();
        check.restoreState(state);
        intervalsByHeldKey.replaceAll((key, interval) -> UpdateReport.RESTORED_INTERVAL);
      } else if (event.startsWith("-")) {
        intervalsByHeldKey.put(event.substring(1), lastBarrierId);
        report.getCounts(lastBarrierId).arrivedCount++;
      } else {
        Long interval = intervalsByHeldKey.remove(event.substring(1));
        if (interval == null) {
          report.unpairedAfterCount++;
        } else {
          report.getCounts(interval).emittedCount++;
          report.getCounts(interval).completedCount++;
        }
      }
      check.addReport(lastBarrierId + 1, report.toBytes());
    }
    UpdateReport timeouts = new UpdateReport();
    timeouts.getCounts(Collections.min(intervalsByHeldKey.values())).expiredCount++;
    check.addReport(lastBarrierId + 1, timeouts.toBytes());

    assertThat(check.tryApplyReports(lastBarrierId + 1)).isEqualTo(expectedResult);
  }
}
