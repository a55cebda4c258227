package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.epochlog.testing.ExpectedFailure;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyChangeCheckTest {
  /**
   * In {@code changelog}, {@code -a} is an UPDATE_BEFORE of key a, {@code +a} an UPDATE_AFTER,
   * {@code ~a} an UPDATE_BEFORE that was saved before the upsert sink was added, {@code |} a
   * barrier, and {@code R} a restore. The oldest record that remains held then times out.
   */
  @ParameterizedTest
  @CsvSource({
    "-a +b |, true",
    "-a | | +b |, true",
    "~a | +a -b +c |, true",
    "~a | R +a -b +c |, true",
    "~a | +z -b +c |, true",
    "~a +z | -b | R +c |, true",
    "~a | +a -b |, false",
    "~a | -b +a |, false",
    "~a | -b | R +a |, false",
    "~a | -b +c | +a |, true",
    "~a | R +a -b |, false",
    "-a | R +b | R, true",
    "-a +b | -b +a |, true",
    "-a | +b -c | +c -d | +d |, true",
    "+c | -a +b |, true",
    "-a | +b -c | +d -e |, true",
    "-a | R +b -c | +d -e |, true",
    "-a -b | +c -d | +e -f |, false",
    "-a -b +c | -d +b |, false",
    "-a -b +c | R -d +b |, false",
    "-a | -b +a |, false",
    "-a +b -c +d | -e +c |, true",
    "-a |, false",
    "-a -b +b | R, false",
    "+b | -a |, false",
    "-a | -b +c | -d +e |, false",
    "-a +b | +c | R, false"
  })
  void onlyKeyChangesMayTimeOut(String changelog, boolean expectedResult) {
    assertThat(mayOldestRecordTimeOut(changelog)).isEqualTo(expectedResult);
  }

  /** Here {@code +b} is an upsert, and the source stalls before {@code +a}. */
  @Test
  void stalledUpdateThatOneUnpairedRowFollowsIsNoKeyChange() {
    boolean mayTimeOut = mayOldestRecordTimeOut("-a +b |");

    ExpectedFailure.assertFailsWith(
        "key a is deleted", () -> assertThat(mayTimeOut).as("key a is deleted").isFalse());
  }

  /** An earlier shuffle has put {@code -d} between the halves {@code -c} and {@code +e}. */
  @Test
  void interleavedKeyChangesThatEachBarrierSplitsMayTimeOut() {
    boolean mayTimeOut = mayOldestRecordTimeOut("-a | +b -c -d +e +f -g |");

    ExpectedFailure.assertFailsWith(
        "the job fails", () -> assertThat(mayTimeOut).as("the job fails").isTrue());
  }

  private static boolean mayOldestRecordTimeOut(String changelog) {
    KeyChangeCheck check = new KeyChangeCheck();
    Map<String, Long> intervalsByHeldKey = new HashMap<>();
    long lastBarrierId = 0;
    Map<String, Long> tagsByKey = new HashMap<>();
    long lastTag = 0;
    long nextAfterTag = UpdateTagger.UNKNOWN_PREDECESSOR;
    for (String event : Splitter.on(' ').split(changelog)) {
      UpdateReport report = new UpdateReport();
      if (event.equals("|")) {
        assertThat(check.tryApplyReports(++lastBarrierId)).isTrue();
      } else if (event.equals("R")) {
        long[] state = check.toState();
        check = new KeyChangeCheck();
        check.restoreState(state);
        intervalsByHeldKey.replaceAll((key, interval) -> UpdateReport.RESTORED_INTERVAL);
        tagsByKey.replaceAll((key, tag) -> UpdateTagger.NO_PREDECESSOR);
        nextAfterTag = UpdateTagger.UNKNOWN_PREDECESSOR;
      } else if (event.startsWith("~")) {
        report.unheldBeforeCount++;
        nextAfterTag = --lastTag;
      } else if (event.startsWith("-")) {
        intervalsByHeldKey.put(event.substring(1), lastBarrierId);
        report.getCounts(lastBarrierId).arrivedCount++;
        nextAfterTag = --lastTag;
        tagsByKey.put(event.substring(1), lastTag);
        report.getCounts(lastBarrierId).heldTags.add(lastTag);
      } else {
        Long interval = intervalsByHeldKey.remove(event.substring(1));
        report.hasDistantHalves = nextAfterTag == UpdateTagger.NO_PREDECESSOR;
        if (interval == null) {
          report.addUnpairedAfter(nextAfterTag);
        } else {
          report.getCounts(interval).emittedCount++;
          report.addPairedAfter(nextAfterTag, interval, tagsByKey.get(event.substring(1)));
        }
        nextAfterTag = nextAfterTag < 0 ? UpdateTagger.NO_PREDECESSOR : nextAfterTag;
      }
      check.addReport(lastBarrierId + 1, report.toBytes());
    }
    UpdateReport timeouts = new UpdateReport();
    timeouts.getCounts(Collections.min(intervalsByHeldKey.values())).expiredCount++;
    check.addReport(lastBarrierId + 1, timeouts.toBytes());

    return check.tryApplyReports(lastBarrierId + 1);
  }
}
