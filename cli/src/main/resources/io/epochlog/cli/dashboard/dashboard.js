// Names and error messages come from users and their data, so they are only ever added as text nodes.
import { formatBytes, formatCount, formatDuration, formatTime } from "./formats.js";
import { drawPlots } from "./plots.js";
import { describeCap, describeCatchUp, describeReplication, describeWait } from "./summary.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const LEVELS_BY_STATE = { up: "ok", running: "ok", finished: "ok", retrying: "warning", recovering: "warning", down: "error", stopped: "error" };

const getElement = (id) => document.getElementById(id);
const getLevel = (row) => (row.state === "up" && row.evidence ? "warning" : (LEVELS_BY_STATE[row.state] ?? "neutral"));

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Leaves equal nodes in place, which keeps the text selection, the focus and the scroll position. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(child);
    } else if (child.hasChildNodes() && current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((child) => child.remove());
}

/** Each column is [heading, class name, function from a row to its text]. */
function renderTable(id, columns, rows) {
  const createCell = (row, [, className, getText]) =>
    createElement("td", { className: className === "state" ? `state ${getLevel(row)}` : className }, getText(row) ?? "");
  updateChildren(getElement(id), [
    createElement("tr", {}, ...columns.map(([heading, className]) => createElement("th", { className }, heading))),
    ...rows.map((row) => createElement("tr", {}, ...columns.map((column) => createCell(row, column)))),
  ]);
}

function renderSummary(status, job) {
  const answers = [["Is anything lost?", describeReplication(status)]];
  if (job) {
    answers.push(["How long until the cap?", describeCap(job)], ["What is it waiting for?", describeWait(job)], ["When is it caught up?", describeCatchUp(job)]);
  }
  const createCard = ([question, { level, headline, detail }]) =>
    createElement("section", { className: level }, createElement("h2", {}, question), createElement("strong", {}, headline), createElement("p", {}, detail));
  updateChildren(getElement("summary"), answers.map(createCard));
}

function renderJob(state, job) {
  getElement("job-facts").textContent =
    `job ${job.state} · generation ${job.generation} · parallelism ${job.parallelism} · ${formatCount(job.saved_rows)} rows saved through epoch ${job.committed_epoch}`;
  const columns = [
    ["Sink", "", (sink) => sink.name],
    ["State", "state", (sink) => sink.state],
    ["Epoch", "number", (sink) => sink.truncated_epoch],
    ["Committed", "number", (sink) => formatCount(sink.committed_rows)],
    ["Backlog", "number", (sink) => formatCount(sink.backlog_rows)],
    ["Lag", "number", (sink) => formatDuration(sink.lag_ms / 1000)],
    ["Rows/s", "number", (sink) => formatCount(sink.committed_rows_per_second)],
    ["Last error", "message", (sink) => sink.last_error],
  ];
  renderTable("sinks", columns, job.sinks);
  renderTiming(state.timing);
  drawPlots(state);
}

/** `timing` is absent until the first sample after the job was selected. */
function renderTiming(timing) {
  const job = timing?.jobs[0];
  const listStages = (owner, { stages }) => stages.map((stage) => ({ owner, ...stage }));
  const stageColumns = [
    ["Of", "", (stage) => stage.owner],
    ["Stage", "", (stage) => stage.name],
    ["Mean", "number", (stage) => stage.mean_ms.toFixed(1)],
    ["Max", "number", (stage) => stage.max_ms.toFixed(1)],
    ["Slowest workers", "message", (stage) => stage.slowest_workers.map(({ worker, mean_ms }) => `${worker} ${mean_ms.toFixed(1)}`).join(", ")],
  ];
  const sinks = job?.sinks ?? [];
  const stages = job ? [...listStages("checkpoint", job), ...sinks.flatMap((sink) => listStages(sink.name, sink)), ...listStages("leader", timing)] : [];
  renderTable("stages", stageColumns, stages);
  const shardColumns = [
    ["Sink", "", (shard) => shard.sinkName],
    ["Shard", "number", (shard) => shard.shard],
    ["Lag", "number", (shard) => formatDuration(shard.lag_ms / 1000)],
    ["Backlog", "number", (shard) => formatCount(shard.backlog_rows)],
    ["Workers", "message", (shard) => shard.workers.join(", ")],
  ];
  const shards = sinks.flatMap((sink) => sink.shards.map((shard) => ({ sinkName: sink.name, ...shard })));
  renderTable("shards", shardColumns, shards.toSorted((first, second) => second.lag_ms - first.lag_ms));
}

function describeLoad(node) {
  if (node.state === "down" || node.role === "coordinator") return "";
  return node.role === "blob" ? `${formatBytes(node.used_bytes)} used, ${formatBytes(node.free_bytes)} free` : `${node.actor_count} actors`;
}

function renderCluster(status) {
  const isHealthy = (node) => node.state === "up" && node.error === null && node.evidence === null;
  getElement("node-facts").textContent = `${status.nodes.filter((node) => node.state === "up").length} of ${status.nodes.length} up`;
  const nodeColumns = [
    ["Node", "", (node) => node.id],
    ["State", "state", (node) => (node.id === status.leader ? "leader" : node.state)],
    ["Load", "", describeLoad],
    ["Health", "message", (node) => (node.evidence === null ? node.health : `${node.health}: ${node.evidence}`)],
    ["Error", "message", (node) => node.error],
  ];
  renderTable("nodes", nodeColumns, status.nodes.toSorted((first, second) => isHealthy(first) - isHealthy(second)));
  renderTable("events", [["Time", "", (event) => formatTime(event.time_ms)], ["Event", "message", (event) => event.message]], status.events.toReversed());
}

function renderState(state) {
  const { status } = state;
  const job = status.jobs.find(({ name }) => name === state.job_name);
  const createLink = (other) =>
    createElement("a", { href: `#${encodeURIComponent(other.name)}`, className: describeWait(other).level, ariaCurrent: String(other === job) }, other.name);
  updateChildren(getElement("jobs"), status.jobs.map(createLink));
  getElement("update-time").textContent = `Status of ${formatTime(state.status_time_ms)}`;
  getElement("no-jobs").hidden = job !== undefined;
  getElement("job").hidden = job === undefined;
  renderSummary(status, job);
  renderCluster(status);
  if (job) renderJob(state, job);
}

function renderError(message) {
  getElement("connection-error").hidden = message === null;
  getElement("connection-error").textContent = message;
  document.querySelector("main").classList.toggle("stale", message !== null);
}

async function refreshPage() {
  let state;
  try {
    const jobName = location.hash.slice(1).replaceAll("/", "%2F");
    state = await (await fetch(`state/${jobName}`, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })).json();
  } catch {
    renderError("The dashboard process does not answer, so this page is out of date. Run epochlog dashboard again.");
    return;
  }
  renderError(state.error && `The cluster does not answer, so this page is out of date: ${state.error}`);
  if (state.status) renderState(state);
}

function pollState() {
  refreshPage().finally(() => setTimeout(pollState, POLL_INTERVAL_MS));
}

addEventListener("hashchange", refreshPage);
pollState();
