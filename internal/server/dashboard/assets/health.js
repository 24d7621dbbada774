// Renders the badge, the problems, and the notice that the page is stale.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatKind, formatList, formatTime } from "./format.js";
import { createNodeButton } from "./node-table.js";
import { listRecentLosses } from "./recoveries.js";

const MAX_PROBLEMS = 100;
// A longer list may need scrolling, so its heading counts each kind.
const VISIBLE_PROBLEM_COUNT = 5;
const SEVERE_KINDS = new Set(["unavailable", "down", "lost_writes", "forked", "recovery"]);

function setBadge(text, color) {
  updateChildren("health", text);
  getElement("health").className = `badge ${color}`;
  document.title = `${text} · Telwick`;
}

// Returns the other conditions that `telwick cluster status` prints, in the form of problems.
function listNotices(report) {
  const describeIds = (ids, describe) => ids?.length > 0 && `${describe(formatList(ids).join(""))}; telwick cluster status lists the remedies`;
  return [
    ["waiting", describeIds(report.awaited_node_ids, (ids) => `recovering replicas wait for nodes ${ids}`)],
    ["waiting", describeIds(report.waiting_sole_voter_partition_ids, (ids) => `the only voter of partitions ${ids} waits`)],
    ["maintenance", report.maintenance && `zone ${report.maintenance.zone} is in maintenance until ${formatTime(report.maintenance.end_time)}, and its nodes are not replaced; telwick cluster maintenance stop ends that`],
    ["read-only", report.read_only && "partitions refuse writes until telwick cluster set read-only off"],
    ["locked", report.locked_by !== null && `the job "${report.locked_by}" copies to this cluster, and other writes to its partitions fail`],
  ].filter(([, message]) => message).map(([kind, message]) => ({ kind, node_id: 0, message }));
}

function classifyHealth(report, notices) {
  if (report.unavailable_partition_count === report.partition_count) return ["Unavailable", "down"];
  if (report.unavailable_partition_count > 0) return ["Partly unavailable", "down"];
  if (report.problems.some((problem) => problem.kind === "lost_writes")) return ["Lost writes", "down"];
  if (notices.some((notice) => notice.kind === "recovery")) return ["Writes may be lost", "down"];
  if (report.problems.length > 0 || notices.some((notice) => notice.kind === "waiting")) return ["Degraded", "degraded"];
  if (report.maintenance) return ["Maintenance", "degraded"];
  if (report.read_only) return ["Read-only", "degraded"];
  if (report.locked_by !== null) return ["Locked", "degraded"];
  return ["Healthy", "up"];
}

function createProblemItem({ kind, node_id: nodeId, message }) {
  const badge = createElement("span", { class: `badge ${SEVERE_KINDS.has(kind) ? "down" : "degraded"}` }, formatKind(kind));
  const subject = `node ${nodeId}`;
  const parts = message.startsWith(`${subject} `) ? [createNodeButton(nodeId), message.slice(subject.length)] : [message];
  return createElement("li", { "data-key": `${kind} ${nodeId}` }, badge, " ", ...parts);
}

export function renderHealth(report) {
  const notices = [...listRecentLosses(report.recoveries), ...listNotices(report)];
  const problems = [...notices, ...report.problems].sort((a, b) => SEVERE_KINDS.has(b.kind) - SEVERE_KINDS.has(a.kind));
  const items = problems.slice(0, MAX_PROBLEMS).map(createProblemItem);
  if (problems.length > MAX_PROBLEMS) items.push(createElement("li", {}, `and ${problems.length - MAX_PROBLEMS} more; telwick cluster status lists all`));
  const counts = [...Map.groupBy(problems, (problem) => problem.kind)].map(([kind, group]) => `${formatKind(kind)}: ${group.length}`);
  setBadge(...classifyHealth(report, notices));
  updateChildren("problems", ...items);
  updateChildren("problem-counts", problems.length > VISIBLE_PROBLEM_COUNT ? counts.join(" · ") : "");
  updateChildren("cluster", `cluster ${report.cluster_id} · as seen by ${location.host} at ${formatTime(report.time)}`);
  updateChildren("stale-notice");
}

// latest holds the time and the nodes of the report on the page, or is null before the first.
export function renderStaleNotice(reason, latest) {
  const otherNodes = (latest?.nodes ?? []).filter((node) => node.hasAnswered && node.pageURL && node.http_address !== location.host);
  const links = formatList(otherNodes, (node) => createElement("a", { href: node.pageURL }, `node ${node.id}`));
  setBadge("No current status", "down");
  updateChildren(
    "stale-notice",
    createElement("strong", {}, `${reason}.`),
    latest ? ` Everything below is from ${formatTime(latest.time)}.` : "",
    ...(links.length > 0 ? [" Try the page of ", ...links, "."] : []),
  );
}
