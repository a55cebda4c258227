package io.epochlog.cli.report;

import com.google.common.html.HtmlEscapers;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.report.TimePlot.Point;
import io.epochlog.cli.report.TimePlot.Series;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a recording as one HTML page that refers to no other file. */
final class ReportPage {
  /** Sinks commit in bursts, so a rate is the mean over this many samples. */
  private static final int RATE_SAMPLE_COUNT = 5;

  private final Recording recording;
  private final RunSummary summary;
  private final List<Sample> samples;
  private final List<Annotation> annotations;

  ReportPage(Recording recording, RunSummary summary) {
    this.recording = recording;
    this.summary = summary;
    samples = recording.filterSamples(recording.getStartMillis(), recording.getEndMillis());
    annotations =
        recording.annotations().stream()
            .filter(annotation -> annotation.kind() != Annotation.Kind.START)
            .toList();
  }

  String renderPage(String title) {
    return """
        <!DOCTYPE html>
        <html lang="en"><head><meta charset="utf-8"><title>%1$s</title>
        <meta name="viewport" content="width=device-width">
        <style>
        body { font: 15px/1.4 sans-serif; max-width: 1100px; margin: 2em auto; padding: 0 1em; color: #222 }
        table { border-collapse: collapse; margin-bottom: 1.5em }
        th, td { padding: 3px 12px; border-bottom: 1px solid #ddd; text-align: right }
        th:first-child, td:first-child { text-align: left; padding-left: 0 }
        </style></head><body><h1>%1$s</h1>
        %2$s
        </body></html>
        """
        .formatted(
            HtmlEscapers.htmlEscaper().escape(title),
            renderTotals()
                + renderPlot()
                + renderAnnotations()
                + renderPhases()
                + renderHealth()
                + renderCatchUps());
  }

  String renderPlot() {
    TimePlot plot = new TimePlot(recording.getStartMillis(), recording.getEndMillis());
    CheckpointHistory history = recording.createHistory();
    plot.addLogarithmicPanel(
        "Checkpoint latency, ms",
        new Series(
            "checkpoints",
            recording.checkpoints().stream()
                .filter(c -> c.getDueAtMs() >= recording.getStartMillis())
                .filter(c -> c.getDueAtMs() <= samples.getLast().timeMs())
                .filter(c -> c.getEpoch() <= history.getLastTimedEpoch())
                .map(
                    c ->
                        new Point(
                            c.getDueAtMs(),
                            (double) (history.getCompletionMillis(c.getEpoch()) - c.getDueAtMs())))
                .toList()));
    List<Series> backlogs = new ArrayList<>();
    List<Series> rates = new ArrayList<>();
    for (Sample.SinkSample sink : samples.getLast().sinks()) {
      backlogs.add(createSinkSeries(sink.name(), Sample.SinkSample::backlogRows));
      rates.add(
          differentiateSeries(createSinkSeries(sink.name(), Sample.SinkSample::committedRows)));
    }
    rates.add(differentiateSeries(createSeries("saved", sample -> sample.savedRows() / 1e6)));
    plot.addLinePanel("Backlog, million rows", backlogs);
    plot.addLinePanel("Sink rate, million rows per second", rates);
    plot.addLinePanel(
        "Disk in use, GB",
        List.of(createSeries("all replicas", sample -> sample.usedBytes() / 1e9)));
    return plot.finishImage(annotations);
  }

  private Series createSeries(String name, ToDoubleFunction<Sample> value) {
    return new Series(
        name, samples.stream().map(s -> new Point(s.timeMs(), value.applyAsDouble(s))).toList());
  }

  private Series createSinkSeries(String name, ToLongFunction<Sample.SinkSample> rowCount) {
    List<Point> points = new ArrayList<>();
    for (Sample sample : samples) {
      sample
          .findSink(name)
          .ifPresent(
              sink -> points.add(new Point(sample.timeMs(), rowCount.applyAsLong(sink) / 1e6)));
    }
    return new Series(name, points);
  }

  private static Series differentiateSeries(Series totals) {
    List<Point> rates = new ArrayList<>();
    for (int index = RATE_SAMPLE_COUNT; index < totals.points().size(); index++) {
      Point first = totals.points().get(index - RATE_SAMPLE_COUNT);
      Point last = totals.points().get(index);
      rates.add(
          new Point(
              (first.timeMillis() + last.timeMillis()) / 2,
              (last.value() - first.value()) * 1000 / (last.timeMillis() - first.timeMillis())));
    }
    return new Series(totals.name(), rates);
  }

  private String renderTotals() {
    return renderTable(
        "Totals",
        List.of(
            "Rows saved",
            "Rows/s",
            "Longest save delay, ms",
            "Backpressure",
            "Peak backlog, rows",
            "Peak disk",
            "Disk 120 s after catch-up"),
        Stream.of(
            Arrays.asList(
                summary.savedRows(),
                summary.savedRowsPerSecond(),
                summary.maxSaveDelayMs(),
                summary.backpressured() ? "yes" : "no",
                summary.peakBacklogRows(),
                formatGigabytes(summary.peakUsedBytes()),
                formatGigabytes(summary.usedBytesAfterCatchUp()))));
  }

  private String renderAnnotations() {
    Iterator<RunSummary.FaultImpact> faults = summary.faults().iterator();
    List<List<?>> rows = new ArrayList<>();
    for (Annotation annotation : annotations) {
      rows.add(
          Arrays.asList(
              (rows.size() + 1) + ". " + annotation.getDescription(),
              (annotation.timeMs() - recording.getStartMillis()) / 1000,
              annotation.kind() == Annotation.Kind.FAULT ? faults.next().maxCheckpointMs() : null));
    }
    return renderTable(
        "Marks",
        List.of("Mark", "Second", "Longest checkpoint in the next 10 s, ms"),
        rows.stream());
  }

  private String renderPhases() {
    return renderTable(
        "Checkpoint latency, ms",
        List.of(
            "Phase", "Seconds", "p50", "p99", "Maximum", "p99 with faults", "Maximum with faults"),
        summary.phases().stream()
            .map(
                phase ->
                    List.of(
                        phase.name(),
                        phase.seconds(),
                        phase.outsideFaults().p50(),
                        phase.outsideFaults().p99(),
                        phase.outsideFaults().max(),
                        phase.all().p99(),
                        phase.all().max())));
  }

  private String renderHealth() {
    return renderTable(
        "Degraded nodes",
        List.of(
            "Fault",
            "Seconds",
            "Longest checkpoint, ms",
            "p99 from 10 s later, ms",
            "Rollbacks",
            "Nodes named",
            "Seconds until healthy"),
        summary.healthPeriods().stream()
            .map(
                period ->
                    Arrays.asList(
                        period.label(),
                        period.seconds(),
                        period.maxCheckpointMs(),
                        period.settledMs().p99(),
                        period.rollbacks(),
                        period.unhealthyNodes().size(),
                        period.secondsUntilHealthy())));
  }

  private String renderCatchUps() {
    return renderTable(
        "Catch-up",
        List.of("Sink", "Backlog, rows", "Seconds", "Slowest vnode"),
        summary.catchUps().stream()
            .map(
                catchUp ->
                    List.of(
                        catchUp.sink(),
                        catchUp.backlogRows(),
                        catchUp.seconds() == null ? "not caught up" : catchUp.seconds(),
                        catchUp.slowestVnode())));
  }

  private static @Nullable String formatGigabytes(@Nullable Long byteCount) {
    return byteCount == null ? null : String.format(Locale.ROOT, "%,.1f GB", byteCount / 1e9);
  }

  private static String renderTable(String title, List<String> headers, Stream<List<?>> rows) {
    String body = rows.map(row -> renderRow("td", row)).collect(Collectors.joining());
    return body.isEmpty()
        ? ""
        : "<h2>" + title + "</h2>\n<table>" + renderRow("th", headers) + body + "</table>\n";
  }

  private static String renderRow(String tag, List<?> cells) {
    return cells.stream()
        .map(cell -> "<%1$s>%2$s</%1$s>".formatted(tag, formatCell(cell)))
        .collect(Collectors.joining("", "<tr>", "</tr>\n"));
  }

  private static String formatCell(@Nullable Object cell) {
    return switch (cell) {
      case null -> "-";
      case Long number -> String.format(Locale.ROOT, "%,d", number);
      case Double number -> String.format(Locale.ROOT, "%,.1f", number);
      default -> HtmlEscapers.htmlEscaper().escape(cell.toString());
    };
  }
}
