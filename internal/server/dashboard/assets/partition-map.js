// Draws the position space, wrapped into rows.

import { getColor, prepareCanvas } from "./canvas.js";
import { getElement } from "./dom.js";

const getRowCount = (partitions) => Math.min(Math.ceil(partitions.length / 100), 40) || 1;
const getInterval = (partitions, index) => [partitions[index].start, partitions[index + 1]?.start ?? 1];

function groupIntervalsByColor(partitions, unavailableIds) {
  // Later groups are drawn over earlier ones, so that a narrow partition with a problem stays visible.
  const groups = { "up": [], "up-alternate": [], "degraded": [], "moving": [], "down": [] };
  partitions.forEach((partition, index) => {
    let color = index % 2 ? "up-alternate" : "up";
    if (unavailableIds.has(partition.id)) color = "down";
    else if (partition.move) color = "moving";
    else if (partition.under_replicated) color = "degraded";
    groups[color].push(getInterval(partitions, index));
  });
  return groups;
}

// Writes the ID into each partition that is wide enough.
function drawLabels(context, partitions, width, height) {
  Object.assign(context, { fillStyle: "#000", textAlign: "center" });
  partitions.forEach(({ id }, index) => {
    const [left, right] = getInterval(partitions, index).map((fraction) => fraction * width);
    if (context.measureText(id).width + 4 <= right - left) context.fillText(id, (left + right) / 2, height / 2 + 4);
  });
}

// Outlines the partition at selectedIndex, unless that is -1.
export function drawMap(partitions, unavailableIds, selectedIndex) {
  const rowCount = getRowCount(partitions);
  const rowHeight = Math.max(6, Math.floor(48 / rowCount));
  getElement("map").style.height = `${rowCount * rowHeight}px`;
  const { context, width } = prepareCanvas("map");
  const drawInterval = ([start, end], minWidth, method) => {
    for (let row = Math.floor(start * rowCount); row <= end * rowCount; row++) {
      const left = Math.max(start * rowCount - row, 0) * width;
      const right = Math.min(end * rowCount - row, 1) * width;
      if (right > left || start === end) context[method](left, row * rowHeight, Math.max(right - left - 1, minWidth), rowHeight - 1);
    }
  };
  const groups = groupIntervalsByColor(partitions, unavailableIds);
  // Healthy partitions that are too narrow to distinguish become one interval.
  if (partitions.length * 4 > width * rowCount) Object.assign(groups, { "up": [], "up-alternate": [[0, 1]] });
  for (const [color, intervals] of Object.entries(groups)) {
    context.fillStyle = getColor(color);
    for (const interval of intervals) drawInterval(interval, color.startsWith("up") ? 1 : 3, "fillRect");
  }
  if (rowCount === 1) drawLabels(context, partitions, width, rowHeight);
  Object.assign(context, { strokeStyle: getColor("text"), lineWidth: 3 });
  if (selectedIndex >= 0) drawInterval(getInterval(partitions, selectedIndex), 5, "strokeRect");
}

export function findPartitionAt(partitions, { target, offsetX, offsetY }) {
  const rowCount = getRowCount(partitions);
  const fraction = (Math.floor((offsetY / target.clientHeight) * rowCount) + offsetX / target.clientWidth) / rowCount;
  return partitions.findLast((partition) => partition.start <= fraction);
}
