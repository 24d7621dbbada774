// Connects the reports to the sections of the page.

import { renderCharts } from "./charts.js";
import { renderCuts } from "./cuts.js";
import { renderEvents } from "./events.js";
import { renderHealth, renderStaleNotice } from "./health.js";
import { renderJobs } from "./jobs.js";
import { describeNodes } from "./node-model.js";
import { renderNodes } from "./node-table.js";
import { renderPartitions } from "./partitions.js";
import "./partition-search.js";
import { pollReports } from "./polling.js";
import { renderRecoveries } from "./recoveries.js";
import { renderSummary } from "./summary.js";

let latest = null;

function renderReport(report) {
  const nodes = describeNodes(report);
  latest = { time: report.time, nodes };
  renderHealth(report);
  renderSummary(report, nodes);
  renderJobs(report.jobs ?? [], nodes);
  renderPartitions(report);
  renderCharts(nodes, report.write_latency_target_ms);
  renderNodes(nodes, report.partitions);
  renderCuts(report.cuts ?? [], nodes);
  renderRecoveries(report.recoveries);
  renderEvents(report.events, report.events_start_time);
}

pollReports(renderReport, (reason) => renderStaleNotice(reason, latest));
