// Holds the selected partition, and renders its details and the moves in progress.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatList, formatSize } from "./format.js";
import { drawMap, findPartitionAt } from "./partition-map.js";

const map = getElement("map");
let partitions = [];
let unavailableIds = new Set();
let selectedId;
// The partition under the pointer takes precedence over the selected one in the details.
let hoveredId;

const findIndex = (id) => partitions.findIndex((partition) => partition.id === id);
const describeMove = ({ from, to }) => (from && to ? `node ${from} → ${to}` : to ? `adding node ${to}` : `removing node ${from}`);
export const createPartitionButton = (id) => createElement("button", { "data-partition-id": id }, id);

function describePartition(id) {
  if (id === undefined) return ["For a partition's details, point at it, tap it, or use the arrow keys on the map."];
  const partition = partitions[findIndex(id)];
  if (!partition) return [`Partition ${id} is not in this status.`];
  return [
    `Partition ${id}`,
    `starts at ${(partition.start * 100).toFixed(3)}%`,
    partition.leader && !partition.size_pending ? formatSize(partition.size) : "size unknown",
    `leader ${partition.leader || "none"}`,
    `replicas on nodes ${partition.replicas.join(", ")}`,
    unavailableIds.has(id) ? "unavailable" : partition.under_replicated && "under-replicated",
    partition.move && describeMove(partition.move),
  ].filter(Boolean).map((part, index) => (index > 0 ? ` · ${part}` : part));
}

const renderDetails = () => updateChildren("partition", ...describePartition(hoveredId ?? selectedId));

function renderSelection() {
  const index = findIndex(selectedId);
  drawMap(partitions, unavailableIds, index);
  Object.assign(map, { ariaValueMax: partitions.length, ariaValueNow: index + 1, ariaValueText: describePartition(selectedId).join("") });
  renderDetails();
}

// Selects nothing if id is undefined.
export function selectPartition(id) {
  [selectedId, hoveredId] = [id, undefined];
  renderSelection();
}

export const hasPartition = (id) => findIndex(id) >= 0;

export function renderPartitions(report) {
  partitions = report.partitions;
  unavailableIds = new Set(report.unavailable_partition_ids);
  renderSelection();
  const createMove = ({ id, move }) => createElement("span", { "data-key": id }, createPartitionButton(id), ` (${describeMove(move)})`);
  const moves = formatList(partitions.filter((partition) => partition.move), createMove);
  updateChildren("moves", ...(moves.length > 0 ? ["Moving: ", ...moves] : []));
}

function setHoveredPartition(id) {
  hoveredId = id;
  renderDetails();
}

map.addEventListener("pointermove", (event) => setHoveredPartition(findPartitionAt(partitions, event)?.id));
map.addEventListener("pointerleave", () => setHoveredPartition(undefined));
map.addEventListener("click", (event) => selectPartition(findPartitionAt(partitions, event)?.id));
map.addEventListener("keydown", (event) => {
  const index = findIndex(selectedId);
  const partition = partitions[{ ArrowLeft: index - 1, ArrowRight: index + 1, Home: 0, End: partitions.length - 1 }[event.key]];
  if (!partition || event.altKey || event.metaKey) return;
  event.preventDefault();
  selectPartition(partition.id);
});
document.addEventListener("click", ({ target }) => {
  if (!target.dataset.partitionId) return;
  selectPartition(Number(target.dataset.partitionId));
  map.focus();
});
window.addEventListener("resize", renderSelection);
