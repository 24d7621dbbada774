// Draws write latency and scan rate, over time and by node.

import { countDecades, drawAxes, findRateLimit } from "./axes.js";
import { getColor } from "./canvas.js";
import { formatCount } from "./format.js";
import { findSlowestNode, findWorstLatencyMs, sumScanRates } from "./node-model.js";

const MAX_SAMPLE_AGE_MS = 600000;
// No line connects samples that are further apart.
const MAX_SAMPLE_GAP_MS = 15000;

let samples = [];
let measuredNodes = [];
let targetMs = 0;

function drawHistory() {
  const decadeCount = countDecades(Math.max(findWorstLatencyMs(samples), targetMs));
  const rateLimit = findRateLimit(Math.max(...samples.map((sample) => sample.scanRate)), decadeCount);
  const endTime = samples.at(-1).time;
  const spanMs = Math.max(Math.ceil((endTime - samples[0].time) / 60000), 1) * 60000;
  const formatAge = (fraction) => (fraction === 1 ? "latest" : `−${((1 - fraction) * spanMs) / 1000} s`);
  const { context, toX, toY, latencyToY } = drawAxes("history", decadeCount, targetMs, formatAge, (fraction) => `${formatCount(fraction * rateLimit)}/s`);
  // getY returns null for a sample without a value.
  const drawSeries = (color, getY) => {
    Object.assign(context, { strokeStyle: getColor(color), lineWidth: 2, lineJoin: "round", lineCap: "round" }).beginPath();
    samples.forEach((sample, index) => {
      const [x, y, previous] = [toX(1 - (endTime - sample.time) / spanMs), getY(sample), samples[index - 1]];
      if (y === null) return;
      if (!previous || getY(previous) === null || sample.time - previous.time > MAX_SAMPLE_GAP_MS) context.moveTo(x - 1, y);
      context.lineTo(x, y);
    });
    context.stroke();
  };
  drawSeries("moving", (sample) => toY(sample.scanRate / rateLimit));
  drawSeries("latency", (sample) => (sample.latencyMs > 0 ? latencyToY(sample.latencyMs) : null));
}

function drawScatter() {
  const rateLimit = findRateLimit(Math.max(0, ...measuredNodes.map((node) => node.scanned_records_per_second)), 4);
  const decadeCount = countDecades(Math.max(findWorstLatencyMs(measuredNodes), targetMs));
  const { context, toX, latencyToY } = drawAxes("scatter", decadeCount, targetMs, (fraction) => `${formatCount(fraction * rateLimit)}/s`);
  const [withinTargetColor, aboveTargetColor] = [getColor("latency"), getColor("down")];
  context.globalAlpha = 0.7;
  for (const node of measuredNodes) {
    context.fillStyle = targetMs > 0 && node.latencyMs > targetMs ? aboveTargetColor : withinTargetColor;
    context.beginPath();
    context.arc(toX(node.scanned_records_per_second / rateLimit), latencyToY(node.latencyMs), measuredNodes.length > 100 ? 2 : 4, 0, 2 * Math.PI);
    context.fill();
  }
  const slowestNode = findSlowestNode(measuredNodes);
  if (!slowestNode) return;
  Object.assign(context, { globalAlpha: 1, fillStyle: getColor("text"), textAlign: "left" })
    .fillText(`node ${slowestNode.id}`, toX(slowestNode.scanned_records_per_second / rateLimit) + 6, latencyToY(slowestNode.latencyMs) - 2);
}

function drawCharts() {
  if (samples.length === 0) return;
  drawHistory();
  drawScatter();
}

export function renderCharts(nodes, latestTargetMs) {
  targetMs = latestTargetMs;
  const time = Date.now();
  samples = samples.filter((sample) => sample.time < time && time - sample.time < MAX_SAMPLE_AGE_MS);
  samples.push({ time, scanRate: sumScanRates(nodes), latencyMs: findWorstLatencyMs(nodes) });
  measuredNodes = nodes.filter((node) => node.latencyMs > 0);
  drawCharts();
}

window.addEventListener("resize", drawCharts);
