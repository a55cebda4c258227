// Each function answers one question of an engineer on call, as {level, headline, detail}.
import { formatBytes, formatCount, formatDuration } from "./formats.js";

const MAX_LISTED_ACTORS = 5;

export function describeReplication(status) {
  const total = formatCount(status.blob_count);
  if (status.unavailable_blobs > 0) {
    const detail = `${formatCount(status.unavailable_blobs)} of ${total} blobs have no replica on a node that is up. Start the blob nodes.`;
    return { level: "error", headline: "Rows unavailable", detail };
  }
  if (status.under_replicated_blobs > 0) {
    const detail = `${formatCount(status.under_replicated_blobs)} of ${total} blobs are under-replicated. All saved rows are readable.`;
    return { level: "warning", headline: "Degraded", detail };
  }
  if (status.reduced_spread_blobs > 0) {
    const detail = `${formatCount(status.reduced_spread_blobs)} of ${total} blobs have 3 replicas in only 2 failure domains.`;
    return { level: "warning", headline: "Reduced spread", detail };
  }
  return { level: "ok", headline: "Nothing lost", detail: `${total} blobs, none under-replicated.` };
}

export function describeCap(job) {
  const percent = Math.round((100 * job.backlog_bytes) / Math.max(1, job.effective_cap_bytes));
  const detail = `${formatBytes(job.backlog_bytes)} of ${formatBytes(job.effective_cap_bytes)} (${percent}%), ${formatCount(job.backlog_rows)} rows.`;
  if (job.backpressured) {
    return { level: "error", headline: "Reached", detail: `${detail} The source is throttled, and no row is dropped.` };
  }
  if (job.seconds_to_cap !== null) {
    return { level: "warning", headline: formatDuration(job.seconds_to_cap), detail };
  }
  return { level: "ok", headline: "Not growing", detail };
}

export function describeWait(job) {
  if (job.last_error !== null) {
    return { level: "error", headline: job.input_rejected ? "Corrected input" : "The writers", detail: job.last_error };
  }
  const blocked = job.sinks.filter((sink) => sink.last_error !== null || sink.state === "paused");
  if (blocked.length > 0) {
    return {
      level: blocked.some((sink) => sink.state === "stopped") ? "error" : "warning",
      headline: blocked.length === 1 ? `Sink ${blocked[0].name}` : `${blocked.length} sinks`,
      detail: blocked.map((sink) => (blocked.length === 1 ? "" : `${sink.name}: `) + (sink.last_error ?? "The sink is paused.")).join("\n"),
    };
  }
  const actors = [job, ...job.sinks].flatMap((owner) => owner.waiting_for);
  if (actors.length > 0) {
    const detail = actors.slice(0, MAX_LISTED_ACTORS).join(", ") + (actors.length > MAX_LISTED_ACTORS ? ", …" : "");
    return { level: "neutral", headline: actors.length === 1 ? "1 actor" : `${actors.length} actors`, detail: [detail, ...job.warnings].join("\n") };
  }
  return { level: job.warnings.length > 0 ? "warning" : "ok", headline: "Nothing", detail: [`The job is ${job.state}.`, ...job.warnings].join("\n") };
}

export function describeCatchUp(job) {
  const lagging = job.sinks.filter((sink) => sink.lag_ms > 0 && (sink.state !== "running" || sink.lag_ms > 5 * job.checkpoint_interval_ms));
  if (lagging.length === 0) {
    return { level: "ok", headline: "Caught up", detail: "Every sink is at the head of the log." };
  }
  const detail = lagging.map((sink) => `${sink.name} is ${formatDuration(sink.lag_ms / 1000)} behind.`).join("\n");
  const estimates = lagging.map((sink) => sink.catch_up_estimate_seconds);
  return estimates.includes(null)
    ? { level: "warning", headline: "Not catching up", detail }
    : { level: "ok", headline: `In ${formatDuration(Math.max(...estimates))}`, detail };
}
