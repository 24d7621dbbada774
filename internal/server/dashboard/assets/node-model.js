// Derives what the page shows of each node from a report.

import { formatKind } from "./format.js";

const isLoopback = (address) => /^(localhost|127(\.\d+){3}|\[::1\]):/.test(address);

// Returns null for a node without HTTP, or with HTTP only on the loopback interface of another machine.
function getPageURL(node) {
  if (!node.http_address || (isLoopback(node.http_address) && !isLoopback(node.address))) return null;
  return `${location.protocol}//${node.http_address}/`;
}

// Adds to each node: hasAnswered, stateText, color, pageURL, and latencyMs, which is 0 without recent writes.
export function describeNodes(report) {
  const problemsByNodeId = Map.groupBy(report.problems, (problem) => problem.node_id);
  return report.nodes.map((node) => {
    const hasAnswered = node.state !== "down" && node.state !== "removed";
    const faults = (problemsByNodeId.get(node.id) ?? []).map((problem) => formatKind(problem.kind));
    if (node.recovering_replica_count > 0) faults.push("recovering");
    const states = new Set(node.state === "up" && faults.length > 0 ? faults : [node.state, ...faults]);
    if (node.zone === report.maintenance?.zone && node.state !== "removed") states.add("maintenance");
    return {
      ...node,
      hasAnswered,
      stateText: [...states].join(", "),
      color: hasAnswered && faults.length > 0 ? "degraded" : node.state,
      pageURL: node.state === "removed" ? null : getPageURL(node),
      latencyMs: node.write_p99_seconds * 1000,
    };
  });
}

export const sumScanRates = (nodes) => nodes.reduce((total, node) => total + node.scanned_records_per_second, 0);
// Returns undefined if no node has recent writes.
export const findSlowestNode = (nodes) => nodes.filter((node) => node.latencyMs > 0).sort((a, b) => b.latencyMs - a.latencyMs)[0];
export const findWorstLatencyMs = (items) => Math.max(0, ...items.map((item) => item.latencyMs));
