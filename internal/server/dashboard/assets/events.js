// Renders the recent moves, splits and elections.

import { createElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { createPartitionButton } from "./partitions.js";

// An event between two reports that are further apart shows the times of both.
const MAX_TIME_ERROR_MS = 15000;

function createEventItem({ after, before, kind, partition_id: partitionId, message }) {
  const isPrecise = new Date(before) - new Date(after) <= MAX_TIME_ERROR_MS;
  return createElement(
    "li",
    { "data-key": `${before} ${kind} ${partitionId}` },
    createElement("span", { class: "muted" }, isPrecise ? `${formatTime(before)} ` : `between ${formatTime(after)} and ${formatTime(before)} `),
    createElement("b", {}, kind),
    ...(partitionId ? [" partition ", createPartitionButton(partitionId), ":"] : []),
    ` ${message}`,
  );
}

export function renderEvents(events, startTime) {
  updateChildren("events", ...events.map(createEventItem));
  updateChildren("events-start", `${events.length > 0 ? "Recorded" : "None"} since ${formatTime(startTime)}, when this node's page was first opened after its start.`);
}
