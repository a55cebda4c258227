package io.epochlog.cli.report;

import com.google.common.html.HtmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** An SVG image of panels that share one time axis, with numbered marks across them. */
final class TimePlot {
  private static final int WIDTH = 1100;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 44;
  private static final int PANEL_HEIGHT = 170;
  private static final int PANEL_GAP = 52;
  private static final int ANNOTATION_LABEL_WIDTH = 16;
  private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  private final long startMillis;
  private final long endMillis;
  private final StringBuilder body = new StringBuilder();
  private int panelCount;

  record Point(long timeMillis, double value) {}

  record Series(String name, List<Point> points) {}

  TimePlot(long startMillis, long endMillis) {
    this.startMillis = startMillis;
    this.endMillis = endMillis;
  }

  /** Adds a panel of lines, on a linear axis from 0. */
  void addLinePanel(String title, List<Series> series) {
    double maxValue = Math.max(1e-3, findMaxValue(series));
    double step = chooseStep(maxValue / 4);
    int tickCount = (int) Math.ceil(maxValue / step);
    DoubleUnaryOperator scale = value -> value / (tickCount * step);
    drawFrame(title, IntStream.rangeClosed(0, tickCount).mapToObj(i -> i * step).toList(), scale);
    int legendRight = RIGHT;
    for (int index = series.size() - 1; index >= 0; index--) {
      String color = COLORS.get(index % COLORS.size());
      appendFormat("<polyline fill='none' stroke='%s' stroke-width='1.5' points='", color);
      for (Point point : series.get(index).points()) {
        appendFormat("%.1f,%.1f ", getX(point.timeMillis()), getY(scale, point.value()));
      }
      body.append("'/>\n");
      String name = "— " + series.get(index).name();
      drawText(legendRight, getPanelTop() - 8, "text-anchor='end' fill='" + color + "'", name);
      legendRight -= 20 + 7 * name.length();
    }
    panelCount++;
  }

  /** Adds a panel of dots, on a logarithmic axis from 1. */
  void addLogarithmicPanel(String title, Series series) {
    int decadeCount = (int) Math.ceil(Math.log10(Math.max(100, findMaxValue(List.of(series)))));
    DoubleUnaryOperator scale = value -> Math.log10(Math.max(1, value)) / decadeCount;
    drawFrame(
        title,
        IntStream.rangeClosed(0, decadeCount).mapToObj(i -> Math.pow(10, i)).toList(),
        scale);
    appendFormat(
        "<path stroke='%s' stroke-width='3' stroke-linecap='round' d='", COLORS.getFirst());
    for (Point point : series.points()) {
      appendFormat("M%.1f %.1fh0", getX(point.timeMillis()), getY(scale, point.value()));
    }
    body.append("'/>\n");
    panelCount++;
  }

  /** Draws the marks, numbered from 1, and returns the image. */
  String finishImage(List<Annotation> annotations) {
    int bottom = getPanelTop() - PANEL_GAP;
    double labelX = 0;
    for (int index = 0; index < annotations.size(); index++) {
      Annotation annotation = annotations.get(index);
      double annotationX = getX(annotation.timeMs());
      labelX = Math.max(annotationX, labelX + ANNOTATION_LABEL_WIDTH);
      String color = annotation.kind() == Annotation.Kind.FAULT ? "#c00" : "#555";
      appendFormat(
          "<path d='M%.1f 16L%.1f 24V%d' fill='none' stroke='%s' stroke-dasharray='3 3'"
              + " opacity='0.45'/>%n",
          labelX, annotationX, bottom, color);
      drawText(labelX, 13, "text-anchor='middle' fill='" + color + "'", "" + (index + 1));
    }
    drawText(RIGHT, bottom + 34, "text-anchor='end'", "minutes");
    return ("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
            + " font-size='12' role='img'><rect width='100%%' height='100%%' fill='#fff'/>%n%s</svg>")
        .formatted(WIDTH, bottom + 44, body);
  }

  private void drawFrame(String title, List<Double> ticks, DoubleUnaryOperator scale) {
    drawText(LEFT, getPanelTop() - 8, "font-weight='bold'", title);
    for (double tick : ticks) {
      appendFormat("<path d='M%d %.1fH%d' stroke='#e3e3e3'/>", LEFT, getY(scale, tick), RIGHT);
      drawText(LEFT - 6, getY(scale, tick) + 4, "text-anchor='end'", formatTick(tick));
    }
    double minutes = (endMillis - startMillis) / 60_000.0;
    double step = chooseStep(minutes / 10);
    for (int index = 0; index * step <= minutes; index++) {
      double tickX = getX(startMillis + Math.round(index * step * 60_000));
      drawText(
          tickX,
          getPanelTop() + PANEL_HEIGHT + 16,
          "text-anchor='middle'",
          formatTick(index * step));
    }
  }

  private void drawText(double left, double baseline, String attributes, String text) {
    appendFormat(
        "<text x='%.1f' y='%.1f' %s>%s</text>%n",
        left, baseline, attributes, HtmlEscapers.htmlEscaper().escape(text));
  }

  @FormatMethod
  private void appendFormat(String format, Object... arguments) {
    body.append(String.format(Locale.ROOT, format, arguments));
  }

  private int getPanelTop() {
    return TOP + panelCount * (PANEL_HEIGHT + PANEL_GAP);
  }

  private double getX(long timeMillis) {
    return LEFT + (double) (RIGHT - LEFT) * (timeMillis - startMillis) / (endMillis - startMillis);
  }

  private double getY(DoubleUnaryOperator scale, double value) {
    return getPanelTop() + PANEL_HEIGHT * (1 - scale.applyAsDouble(value));
  }

  private static double findMaxValue(List<Series> series) {
    return series.stream()
        .flatMap(line -> line.points().stream())
        .mapToDouble(Point::value)
        .max()
        .orElse(0);
  }

  /** Returns the least of 1, 2 or 5 times a power of ten that is at least {@code minStep}. */
  private static double chooseStep(double minStep) {
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    return DoubleStream.of(1, 2, 5)
        .map(factor -> factor * power)
        .filter(step -> step >= minStep)
        .findFirst()
        .orElse(10 * power);
  }

  private static String formatTick(double value) {
    return new DecimalFormat("#,##0.####", DecimalFormatSymbols.getInstance(Locale.ROOT))
        .format(value);
  }
}
