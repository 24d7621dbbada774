// Renders the recoveries, and describes the recent ones that may have lost writes.

import { createElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";

const MAX_RECOVERIES = 100;
const OUTCOMES = {
  present: ["quorum present", "up", "no write is lost unless a disk was restored or damaged"],
  lost: ["quorum lost", "down", "acknowledged writes may be lost"],
  none: ["abandoned", "down", "no replica was present, so reads and writes fail"],
  failed_check: ["failed check", "down", "replicas differed, so earlier exports and reads may have wrong records"],
};

const getOutcome = ({ kind, quorum }) => OUTCOMES[kind] ?? OUTCOMES[quorum];

function describeRecovery({ kind, quorum, share }) {
  const subjects = { system_partition: "the system partition", forced_loss: "a forced loss of a node" };
  const outcome = kind === "system_partition" && quorum !== "present" ? "changes of nodes and settings may be lost" : getOutcome({ kind, quorum })[2];
  return `${subjects[kind] ?? `${(100 * share).toPrecision(3)}% of the positions`}: ${outcome}`;
}

// Returns problems for renderHealth.
export const listRecentLosses = (recoveries) => recoveries
  .filter((recovery) => recovery.is_recent && getOutcome(recovery) !== OUTCOMES.present && recovery.kind !== "system_partition")
  .map((recovery) => ({ kind: "recovery", node_id: 0, message: `at ${formatTime(recovery.time)}, ${describeRecovery(recovery)}; telwick cluster status lists the intervals` }));

function createRecoveryItem(recovery) {
  const [label, color] = getOutcome(recovery);
  return createElement(
    "li",
    { "data-key": `${recovery.time} ${recovery.kind} ${recovery.quorum}` },
    createElement("span", { class: "muted" }, `${formatTime(recovery.time)} `),
    createElement("span", { class: `badge ${color}` }, label),
    ` ${describeRecovery(recovery)}`,
  );
}

export function renderRecoveries(recoveries) {
  const omittedCount = recoveries.length - MAX_RECOVERIES;
  const rest = omittedCount > 0 ? [createElement("li", {}, `and ${omittedCount} more; telwick cluster status lists all`)] : [];
  updateChildren("recoveries", ...recoveries.slice(0, MAX_RECOVERIES).map(createRecoveryItem), ...rest);
}
