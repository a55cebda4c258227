import uPlot from "./uplot.js";
import { formatCompactCount, formatCount, formatTime } from "./formats.js";

const HEIGHT = 170;
const MIN_WINDOW_MS = 60_000;
const SINK_COLORS = ["#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"];
const JOB_COLOR = "#1f83c4";

/** Each container's plot, and the series labels that it was created with. */
const plotsByContainerId = new Map();

function createAxis(formatValue, options) {
  const grid = { stroke: "#8883", width: 1 };
  return { stroke: "#7d8794", grid, ticks: grid, values: (_, ticks) => ticks.map(formatValue), ...options };
}

function createPlot(container, xAxis, series) {
  const formatLegend = (formatValue) => (_, value) => (value === null ? "" : formatValue(value));
  const options = {
    width: container.clientWidth,
    height: HEIGHT,
    ms: 1,
    padding: [8, 28, 0, 0],
    cursor: { drag: { x: false, y: false } },
    scales: { x: { time: xAxis.isTime }, y: { range: (_plot, _min, max) => uPlot.rangeNum(0, Math.max(max, 4), 0.1, true) } },
    axes: [createAxis(xAxis.formatValue, { size: 26, space: 90 }), createAxis(formatCompactCount, { size: 54 })],
    series: [
      { label: xAxis.label, value: formatLegend(xAxis.formatValue) },
      ...series.map(({ label, color, filled }) => ({
        label,
        stroke: color,
        width: 1.5,
        fill: filled ? `${color}22` : undefined,
        points: { show: false },
        value: formatLegend(formatCount),
      })),
    ],
  };
  return new uPlot(options, [[], ...series.map(() => [])], container);
}

function drawPlot(containerId, xAxis, xValues, series) {
  const container = document.getElementById(containerId);
  const labels = JSON.stringify(series.map(({ label }) => label));
  if (plotsByContainerId.get(containerId)?.labels !== labels) {
    plotsByContainerId.get(containerId)?.plot.destroy();
    plotsByContainerId.set(containerId, { labels, plot: createPlot(container, xAxis, series) });
  }
  const { plot } = plotsByContainerId.get(containerId);
  plot.batch(() => {
    plot.setSize({ width: container.clientWidth, height: HEIGHT });
    plot.setData([xValues, ...series.map(({ values }) => values)]);
    plot.setScale("x", xAxis.range);
  });
}

/** Draws the four plots of the selected job. The three over time share one range. */
export function drawPlots(state) {
  const { samples, checkpoints, vnode_lags: vnodeLags } = state;
  const sampleTimes = samples.map((sample) => sample.time_ms);
  const startMs = Math.min(state.time_ms - MIN_WINDOW_MS, sampleTimes[0] ?? Infinity, checkpoints[0]?.time_ms ?? Infinity);
  const timeAxis = { label: "time", isTime: true, formatValue: formatTime, range: { min: startMs, max: state.time_ms } };
  const createSinkSeries = (getValues, filled) =>
    vnodeLags.map((sink, index) => ({ label: sink.name, color: SINK_COLORS[index % SINK_COLORS.length], filled, values: getValues(sink) }));
  const selectField = (field) => (sink) => samples.map((sample) => sample.sinks.find(({ name }) => name === sink.name)?.[field] ?? null);

  drawPlot("checkpoint-plot", timeAxis, checkpoints.map((checkpoint) => checkpoint.time_ms), [
    { label: "latency", color: JOB_COLOR, values: checkpoints.map((checkpoint) => checkpoint.latency_ms) },
  ]);
  drawPlot("backlog-plot", timeAxis, sampleTimes, createSinkSeries(selectField("backlog_rows"), true));
  drawPlot("rate-plot", timeAxis, sampleTimes, [
    { label: "saved", color: JOB_COLOR, values: samples.map((sample) => sample.saved_rows_per_second) },
    ...createSinkSeries(selectField("rows_per_second"), false),
  ]);
  const vnodes = (vnodeLags[0]?.rows ?? []).map((_, vnode) => vnode);
  const vnodeAxis = { label: "vnode", isTime: false, formatValue: String, range: { min: 0, max: Math.max(1, vnodes.length - 1) } };
  drawPlot("vnode-plot", vnodeAxis, vnodes, createSinkSeries((sink) => sink.rows, true));
}
