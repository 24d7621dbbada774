// Renders the cuts, and the disk space that they pin.

import { createRow, updateChildren } from "./dom.js";
import { formatSize, formatTime } from "./format.js";

const MAX_CUT_ROWS = 20;

export function renderCuts(cuts, nodes) {
  const rows = cuts.slice(0, MAX_CUT_ROWS).map((cut) => createRow(cut.id, [cut.id, formatTime(cut.time), formatTime(cut.expires)]));
  const pinnedSize = nodes.reduce((total, node) => total + node.pinned_bytes, 0);
  const omissionNote = cuts.length > MAX_CUT_ROWS ? `Showing the oldest ${MAX_CUT_ROWS} of ${cuts.length}; telwick cut list prints all · ` : "";
  updateChildren("cut-rows", ...rows);
  updateChildren("cut-summary", `${omissionNote}${formatSize(pinnedSize)} of disk space pinned`);
}
