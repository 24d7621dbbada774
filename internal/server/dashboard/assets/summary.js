// Renders the figures of the whole cluster.

import { createElement, updateChildren } from "./dom.js";
import { formatLatency, formatRate, formatSize, formatTime } from "./format.js";
import { findSlowestNode, sumScanRates } from "./node-model.js";
import { createNodeButton } from "./node-table.js";

function describeDataSize({ data_size: size, time }) {
  if (!size) return ["Unknown", "a partition reports no size"];
  return [formatSize(size.bytes), size.time === time ? "" : `as of ${formatTime(size.time)}`];
}

function createFigure(name, value, note = "") {
  return createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value), createElement("dd", { class: "muted" }, note));
}

export function renderSummary(report, nodes) {
  const upNodes = nodes.filter((node) => node.hasAnswered);
  const slowestNode = findSlowestNode(upNodes);
  const holdsNote = report.unavailable_partition_count > 0 ? "may omit unavailable partitions" : "see telwick hold list";
  updateChildren(
    "summary",
    createFigure("Nodes up", `${upNodes.length} / ${nodes.filter((node) => node.state !== "removed").length}`),
    createFigure("Partitions", report.partition_count.toLocaleString("en"), `${report.replicas} replicas each`),
    createFigure("Moves in progress", report.moving_partition_count),
    createFigure("Data, one copy", ...describeDataSize(report)),
    ...(report.hold_count > 0 ? [createFigure("Legal holds", report.hold_count.toLocaleString("en"), holdsNote)] : []),
    createFigure("Scanned records/s", formatRate(sumScanRates(upNodes)), "5 s average"),
    createFigure("Write p99, worst node", formatLatency(slowestNode?.latencyMs), slowestNode ? createNodeButton(slowestNode.id) : ""),
  );
}
