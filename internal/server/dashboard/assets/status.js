// Renders /status.json. Text from the cluster enters the page only as text nodes.

const WRITE_P99_TARGET_MS = 10;
const MIN_REFRESH_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_SAMPLES = 300;
const MAX_NODE_ROWS = 50;
const MAX_LIST_ITEMS = 8;

const samples = [];
let report = null;
// The kind of the first problem of each node, by node ID.
let problemKinds = new Map();
let sortColumn = null;

const getElement = (id) => document.getElementById(id);
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const findMax = (items, getValue) => items.reduce((largest, item) => Math.max(largest, getValue(item)), 0);
const getLatencyMs = (node) => node.write_p99_seconds * 1000;
const getScanRate = (node) => node.scanned_records_per_second;

const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatRate = (rate) => formatCount(Math.round(rate));
const formatLatency = (ms) => (ms > 0 ? `${ms.toFixed(1)} ms` : "–");

function formatSize(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

function truncateList(items) {
  return items.length > MAX_LIST_ITEMS ? [...items.slice(0, MAX_LIST_ITEMS), `and ${items.length - MAX_LIST_ITEMS} more`] : items;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function setHealth(text, className, problems) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${className}` });
  getElement("problems").replaceChildren(...truncateList(problems).map((problem) => createElement("li", {}, problem)));
}

function listProblems() {
  const messages = report.problems.map((problem) => problem.message);
  if (report.awaited_node_ids.length > 0) messages.unshift(`recovering replicas wait for nodes ${truncateList(report.awaited_node_ids).join(", ")}`);
  return messages;
}

function renderSummary() {
  const problems = listProblems();
  if (report.unavailable_partition_count > 0) setHealth("Partly unavailable", "down", problems);
  else if (problems.length > 0) setHealth("Degraded", "degraded", problems);
  else setHealth("Healthy", "up", problems);
  const latest = samples.at(-1);
  getElement("cluster").textContent = `cluster ${report.cluster_id} · updated ${new Date(latest.time).toLocaleTimeString()}`;
  const members = report.nodes.filter((node) => node.state !== "removed");
  const figures = {
    "Nodes up": `${members.filter((node) => node.state !== "down").length} / ${members.length}`,
    "Partitions": report.partition_count.toLocaleString("en"),
    "Moves in progress": report.moving_partition_count,
    "Data, one copy": formatSize(sumValues(report.partitions, (partition) => partition.size)),
    "Scanned records/s": formatRate(latest.scanRate),
    "Write p99, worst node": formatLatency(latest.latencyMs),
  };
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))),
  );
}

// Clears a canvas, and returns its context and its size in CSS pixels.
function prepareCanvas(id) {
  const canvas = getElement(id);
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  return { context, width, height };
}

// The map wraps the position space into rows, like lines of text.
const getMapRowCount = () => Math.min(Math.ceil(report.partitions.length / 100), 40) || 1;
const describeMove = ({ from, to }) => (from && to ? `node ${from} → ${to}` : to ? `adding node ${to}` : `removing node ${from}`);

function groupPartitionsByColor() {
  const unavailableIds = new Set(report.unavailable_partition_ids);
  // Later groups are drawn over earlier ones, so that a narrow partition with a problem stays visible.
  const groups = { "up": [], "up-alternate": [], "degraded": [], "moving": [], "down": [] };
  report.partitions.forEach((partition, index) => {
    let color = index % 2 ? "up-alternate" : "up";
    if (unavailableIds.has(partition.id)) color = "down";
    else if (partition.move) color = "moving";
    else if (partition.under_replicated) color = "degraded";
    groups[color].push([partition.start, report.partitions[index + 1]?.start ?? 1]);
  });
  return groups;
}

function renderMap() {
  const rowCount = getMapRowCount();
  const rowHeight = Math.max(6, Math.floor(48 / rowCount));
  getElement("map").style.height = `${rowCount * rowHeight}px`;
  const { context, width } = prepareCanvas("map");
  const groups = groupPartitionsByColor();
  // Healthy partitions that are too narrow to tell apart become one band.
  if (report.partitions.length * 4 > width * rowCount) Object.assign(groups, { "up": [], "up-alternate": [[0, 1]] });
  for (const [color, intervals] of Object.entries(groups)) {
    context.fillStyle = getColor(color);
    const minWidth = color.startsWith("up") ? 1 : 3;
    for (const [start, end] of intervals) {
      for (let row = Math.floor(start * rowCount); row <= end * rowCount; row++) {
        const left = Math.max(start * rowCount - row, 0) * width;
        const right = Math.min(end * rowCount - row, 1) * width;
        if (right > left || start === end) context.fillRect(left, row * rowHeight, Math.max(right - left - 1, minWidth), rowHeight - 1);
      }
    }
  }
  const moves = report.partitions.filter((partition) => partition.move).map((partition) => `${partition.id} (${describeMove(partition.move)})`);
  getElement("moves").textContent = moves.length > 0 ? `Moving: ${truncateList(moves).join(", ")}` : "";
}

function describePartitionAt(event) {
  if (!report) return;
  const { clientWidth, clientHeight } = event.target;
  const rowCount = getMapRowCount();
  const fraction = (Math.floor((event.offsetY / clientHeight) * rowCount) + event.offsetX / clientWidth) / rowCount;
  const partition = report.partitions.findLast((candidate) => candidate.start <= fraction);
  if (!partition) return;
  getElement("partition").textContent = [
    `Partition ${partition.id}`,
    `starts at ${(partition.start * 100).toFixed(3)}%`,
    formatSize(partition.size),
    `leader ${partition.leader || "none"}`,
    `replicas on nodes ${partition.replicas.join(", ")}`,
    partition.move && describeMove(partition.move),
  ].filter(Boolean).join(" · ");
}

// Returns a round axis limit above value, whose quarters are round too.
function findAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 10)));
  return [1.2, 1.6, 2, 4, 6, 8, 12].map((factor) => factor * magnitude).find((limit) => limit > value);
}

// Draws axes with latency on the left. Returns the context, and functions from fractions to pixels.
function drawAxes(id, latencyLimit, formatX, formatRight) {
  const { context, width, height } = prepareCanvas(id);
  const toX = (fraction) => 52 + fraction * (width - 104);
  const toY = (fraction) => height - 22 - fraction * (height - 32);
  const drawRule = (fraction, color) => {
    context.fillStyle = getColor(color);
    context.fillRect(toX(0), Math.round(toY(fraction)), toX(1) - toX(0), 1);
  };
  const drawText = (text, x, y, textAlign, color = "muted") => {
    Object.assign(context, { fillStyle: getColor(color), textAlign }).fillText(text, x, y);
  };
  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
    drawRule(fraction, "line");
    drawText(`${formatCount(fraction * latencyLimit)} ms`, toX(0) - 6, toY(fraction) + 4, "right");
    drawText(formatX(fraction), toX(fraction), height - 5, "center");
    if (formatRight) drawText(formatRight(fraction), toX(1) + 6, toY(fraction) + 4, "left");
  }
  drawRule(WRITE_P99_TARGET_MS / latencyLimit, "down");
  drawText(`${WRITE_P99_TARGET_MS} ms target`, toX(0) + 4, toY(WRITE_P99_TARGET_MS / latencyLimit) - 4, "left", "down");
  return { context, toX, toY };
}

function renderHistory() {
  const latencyLimit = findAxisLimit(findMax(samples, (sample) => sample.latencyMs));
  const rateLimit = findAxisLimit(findMax(samples, (sample) => sample.scanRate));
  const endTime = samples.at(-1).time;
  const spanMs = Math.max(Math.ceil((endTime - samples[0].time) / 60000), 1) * 60000;
  const formatAge = (fraction) => (fraction === 1 ? "now" : `−${((1 - fraction) * spanMs) / 1000} s`);
  const { context, toX, toY } = drawAxes("history", latencyLimit, formatAge, (fraction) => `${formatCount(fraction * rateLimit)}/s`);
  const series = { moving: (sample) => sample.scanRate / rateLimit, latency: (sample) => sample.latencyMs / latencyLimit };
  for (const [color, getFraction] of Object.entries(series)) {
    Object.assign(context, { strokeStyle: getColor(color), lineWidth: 2, lineJoin: "round" }).beginPath();
    for (const sample of samples) context.lineTo(toX(1 - (endTime - sample.time) / spanMs), toY(getFraction(sample)));
    context.stroke();
  }
}

function renderScatter() {
  const nodes = report.nodes.filter((node) => getLatencyMs(node) > 0);
  const latencyLimit = findAxisLimit(findMax(nodes, getLatencyMs));
  const rateLimit = findAxisLimit(findMax(nodes, getScanRate));
  const { context, toX, toY } = drawAxes("scatter", latencyLimit, (fraction) => `${formatCount(fraction * rateLimit)}/s`);
  const [withinTargetColor, aboveTargetColor] = [getColor("latency"), getColor("down")];
  context.globalAlpha = 0.7;
  for (const node of nodes) {
    context.fillStyle = getLatencyMs(node) > WRITE_P99_TARGET_MS ? aboveTargetColor : withinTargetColor;
    context.beginPath();
    context.arc(toX(getScanRate(node) / rateLimit), toY(getLatencyMs(node) / latencyLimit), nodes.length > 100 ? 2 : 4, 0, 2 * Math.PI);
    context.fill();
  }
}

function describeState(node) {
  if (node.state !== "up") return node.state;
  if (problemKinds.has(node.id)) return problemKinds.get(node.id).replaceAll("_", " ");
  return node.recovering_replica_count > 0 ? "recovering" : "up";
}

// The states, most urgent first, with their colors.
const STATE_COLORS = { down: "down", problem: "degraded", recovering: "degraded", draining: "draining", up: "up", removed: "removed" };
const classifyState = (node) => (describeState(node) in STATE_COLORS ? describeState(node) : "problem");
const getStateColor = (node) => STATE_COLORS[classifyState(node)];
const getStateRank = (node) => Object.keys(STATE_COLORS).indexOf(classifyState(node));

// Each column has a name, a value to sort by, and optionally a function that formats the value.
const NODE_COLUMNS = [
  ["ID", (node) => node.id],
  ["State", getStateRank, (_, node) => createElement("span", {}, createElement("i", { className: getStateColor(node) }), describeState(node))],
  ["Address", (node) => node.address],
  ["Zone", (node) => node.zone],
  ["Replicas", (node) => node.replica_count],
  ["Leaders", (node) => node.leader_count],
  ["Data", (node) => node.size, formatSize],
  ["Replica writes/s", (node) => node.writes_per_second, formatRate],
  ["Scanned records/s", getScanRate, formatRate],
  ["Write p99", getLatencyMs, formatLatency],
];
const FIRST_DESCENDING_COLUMN = 4;

function compareNodes(a, b) {
  const [, getValue] = NODE_COLUMNS[sortColumn ?? 1];
  const [first, second] = sortColumn >= FIRST_DESCENDING_COLUMN ? [getValue(b), getValue(a)] : [getValue(a), getValue(b)];
  return first < second ? -1 : first > second ? 1 : a.id - b.id;
}

function renderNodes() {
  if (!report) return;
  const filter = getElement("filter");
  const selectNode = (node) => {
    filter.value = node.address;
    renderNodes();
  };
  getElement("node-grid").replaceChildren(
    ...report.nodes.map((node) =>
      createElement("span", { className: getStateColor(node), title: `${node.id} ${node.address} ${describeState(node)}`, onclick: () => selectNode(node) }),
    ),
  );
  const text = filter.value.trim().toLowerCase();
  const matches = report.nodes
    .filter((node) => `${node.id} ${node.address} ${node.zone} ${describeState(node)}`.toLowerCase().includes(text))
    .sort(compareNodes);
  const createRow = (node) =>
    createElement("tr", {}, ...NODE_COLUMNS.map(([, getValue, format = String]) => createElement("td", {}, format(getValue(node), node))));
  getElement("node-rows").replaceChildren(...matches.slice(0, MAX_NODE_ROWS).map(createRow));
  getElement("node-count").textContent =
    matches.length > MAX_NODE_ROWS ? `Showing ${MAX_NODE_ROWS} of ${matches.length} nodes. Filter, or click a column to sort.` : "";
}

function renderGraphics() {
  if (!report) return;
  renderMap();
  renderHistory();
  renderScatter();
}

async function refreshReport() {
  const startTime = performance.now();
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const body = await response.json();
    if (!response.ok) throw new Error(body.error.message);
    report = body;
    problemKinds = new Map(report.problems.map((problem) => [problem.node_id, problem.kind]).reverse());
    samples.push({ time: Date.now(), scanRate: sumValues(report.nodes, getScanRate), latencyMs: findMax(report.nodes, getLatencyMs) });
    if (samples.length > MAX_SAMPLES) samples.shift();
    renderSummary();
    renderGraphics();
    renderNodes();
  } catch (error) {
    setHealth("No current status", "down", [error.message]);
  }
  // A large cluster is asked less often.
  setTimeout(refreshReport, Math.min(Math.max(MIN_REFRESH_MS, 5 * (performance.now() - startTime)), REQUEST_TIMEOUT_MS));
}

getElement("node-columns").append(
  ...NODE_COLUMNS.map(([name], index) =>
    createElement("th", { onclick: () => { sortColumn = index; renderNodes(); } }, name),
  ),
);
getElement("filter").addEventListener("input", renderNodes);
getElement("map").addEventListener("pointermove", describePartitionAt);
window.addEventListener("resize", renderGraphics);
refreshReport();
