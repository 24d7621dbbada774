// Renders the grid of all nodes, and the table with its filter and sort order.

import { createElement, createRow, getElement, updateChildren } from "./dom.js";
import { NO_VALUE, formatLatency, formatList, formatRate, formatSize } from "./format.js";
import { createPartitionButton } from "./partitions.js";

const MAX_NODE_ROWS = 50;
const MAX_NODE_PARTITIONS = 200;
// In a larger grid, only the nodes that are not plainly up have labels.
const MAX_LABELED_CELLS = 100;
const COLORS_BY_URGENCY = ["down", "degraded", "draining", "up", "removed"];

// The button shows only that node in the table, and its partitions.
export const createNodeButton = (id, text = `node ${id}`) => createElement("button", { "data-node-id": id, title: `Show node ${id} and its partitions` }, text);
const formatState = (_, node) => [createElement("i", { class: node.color }), node.stateText];
const formatFailureDomain = (node) => (node.rack ? `${node.zone || "-"}/${node.rack}` : node.zone);
const formatAddress = (address, node) => (node.pageURL ? createElement("a", { href: node.pageURL, title: `Status page of node ${node.id}` }, address) : address);
// A node that did not answer has no value in such a column.
const defineReportedColumn = (name, field, format, direction = -1) =>
  ({ name, getValue: (node) => node[field], format: (value, node) => (node.hasAnswered ? format(value) : NO_VALUE), direction });

// direction is the initial sort order: 1 for ascending, -1 for descending.
const COLUMNS = [
  { name: "ID", getValue: (node) => node.id, direction: 1 },
  { name: "State", getValue: (node) => COLORS_BY_URGENCY.indexOf(node.color), format: formatState, direction: 1 },
  { name: "Address", getValue: (node) => node.address, format: formatAddress, direction: 1 },
  { name: "Zone/rack", getValue: formatFailureDomain, direction: 1 },
  { name: "Replicas", getValue: (node) => node.replica_count, format: (count, node) => createNodeButton(node.id, count), direction: -1 },
  { name: "Leaders", getValue: (node) => node.leader_count, direction: -1 },
  defineReportedColumn("Data", "size", formatSize),
  defineReportedColumn("Disk free", "disk_free_bytes", formatSize, 1),
  defineReportedColumn("Replica writes/s", "writes_per_second", formatRate),
  defineReportedColumn("Scanned records/s", "scanned_records_per_second", formatRate),
  defineReportedColumn("Write p99", "latencyMs", formatLatency),
];

const filter = getElement("filter");
let nodes = [];
let partitions = [];
let sortColumn = COLUMNS[1];
let sortDirection = sortColumn.direction;

function compareNodes(a, b) {
  const [first, second] = [sortColumn.getValue(a), sortColumn.getValue(b)];
  return first === second ? a.id - b.id : first < second ? -sortDirection : sortDirection;
}

// A number must equal the ID, the zone or the rack, because nearly every address contains it. After "node", it is an ID.
function matchesFilter(node, text) {
  if (/^node \d+$/.test(text)) return text === `node ${node.id}`;
  if (/^\d+$/.test(text)) return [String(node.id), node.zone, node.rack].includes(text);
  return [node.address, formatFailureDomain(node), node.stateText].some((field) => field.toLowerCase().includes(text));
}

function createHeader(column, index) {
  const order = column !== sortColumn ? "none" : sortDirection > 0 ? "ascending" : "descending";
  return createElement("th", { "aria-sort": order }, createElement("button", { value: index }, column.name));
}

function describePartitions(node) {
  const owned = partitions.filter((partition) => partition.replicas.includes(node.id));
  if (owned.length === 0) return [`Node ${node.id} has no replica of a data partition.`];
  return [`Partitions with a replica on node ${node.id}: `, ...formatList(owned, ({ id }) => createPartitionButton(id), MAX_NODE_PARTITIONS)];
}

function renderTable() {
  const text = filter.value.trim().toLowerCase();
  const matches = nodes.filter((node) => matchesFilter(node, text)).sort(compareNodes);
  const rows = matches.slice(0, MAX_NODE_ROWS).map((node) => createRow(node.id, COLUMNS.map(({ getValue, format = String }) => format(getValue(node), node))));
  let note = matches.length === 0 ? "No node matches the filter." : "";
  if (matches.length > MAX_NODE_ROWS) note = `Showing ${MAX_NODE_ROWS} of ${matches.length} nodes. Filter, or sort by a column.`;
  updateChildren("node-columns", ...COLUMNS.map(createHeader));
  updateChildren("node-rows", ...rows);
  updateChildren("node-count", note);
  updateChildren("node-partitions", ...(matches.length === 1 ? describePartitions(matches[0]) : []));
}

export function renderNodes(latestNodes, latestPartitions) {
  [nodes, partitions] = [latestNodes, latestPartitions];
  const createCell = (node) => createElement(
    "span",
    { "data-key": node.id, "data-node-id": node.id, class: `badge ${node.color}`, title: `${node.id} ${node.address} ${node.stateText}` },
    nodes.length <= MAX_LABELED_CELLS || node.color !== "up" ? node.id : "",
  );
  updateChildren("node-grid", ...nodes.map(createCell));
  renderTable();
}

filter.addEventListener("input", renderTable);
document.addEventListener("click", ({ target }) => {
  if (!target.dataset.nodeId) return;
  filter.value = `node ${target.dataset.nodeId}`;
  renderTable();
  filter.focus({ preventScroll: true });
  filter.closest("section").scrollIntoView({ block: "nearest" });
});
getElement("node-columns").addEventListener("click", ({ target }) => {
  const column = COLUMNS[target.value];
  if (!column) return;
  [sortColumn, sortDirection] = [column, column === sortColumn ? -sortDirection : column.direction];
  renderTable();
});
