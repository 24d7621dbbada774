// Renders the running jobs.

import { createElement, createRow, updateChildren } from "./dom.js";
import { NO_VALUE, formatCount, formatRate } from "./format.js";

const MAX_JOB_ROWS = 50;

// A job with a lag follows changes, and has no end. Its progress is that of one round.
function describeProgress(job) {
  // An unfinished job must not round to 100%.
  const percentage = `${(job.progress < 1 ? Math.min(job.progress * 100, 99.9) : 100).toFixed(1)}%`;
  if (job.lag_seconds === undefined) return [createElement("progress", { value: job.progress, "aria-label": "Progress" }), percentage];
  if (job.stalled) return [createElement("i", { class: "down" }), "Stalled"];
  return job.progress < 1 ? [createElement("i", { class: "degraded" }), `Behind, round at ${percentage}`] : [createElement("i", { class: "up" }), "Following"];
}

function createJobRow(job) {
  return createRow(job.id, [
    job.name || NO_VALUE,
    describeProgress(job),
    job.kind,
    job.id,
    `${job.process_count} / ${job.segment_count}`,
    formatRate(job.records_per_second),
    job.max_rate > 0 ? formatCount(job.max_rate) : "unlimited",
    job.lag_seconds === undefined ? NO_VALUE : `${job.lag_seconds.toFixed(1)} s`,
  ]);
}

export function renderJobs(jobs, nodes) {
  let note = "";
  if (jobs.length === 0) note = nodes.some((node) => node.state === "down") ? "No job reports to the nodes that are up." : "No job is running.";
  if (jobs.length > MAX_JOB_ROWS) note = `Showing ${MAX_JOB_ROWS} of ${jobs.length} jobs; telwick job list prints all.`;
  updateChildren("job-rows", ...jobs.slice(0, MAX_JOB_ROWS).map(createJobRow));
  updateChildren("job-count", note);
}
