// Draws the axes of a chart. Latency is on a logarithmic axis, so that one spike does not compress the other values.

import { getColor, prepareCanvas } from "./canvas.js";

// The latency axis starts at 10 ** MIN_EXPONENT ms.
const MIN_EXPONENT = -1;

export const countDecades = (maxLatencyMs) => Math.max(Math.ceil(Math.log10(maxLatencyMs)), 2) - MIN_EXPONENT;

// Returns an axis limit of at least maxRate that divides into stepCount round steps.
export function findRateLimit(maxRate, stepCount) {
  const minStep = Math.max(maxRate / stepCount, 1);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return stepCount * magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= minStep);
}

// formatX and the optional formatRight label a fraction of their axis. A targetMs of 0 draws no target.
// Returns the context, and functions from fractions and from a latency to pixels.
export function drawAxes(id, decadeCount, targetMs, formatX, formatRight) {
  const { context, width, height } = prepareCanvas(id);
  const toX = (fraction) => 52 + fraction * (width - 104);
  const toY = (fraction) => height - 22 - fraction * (height - 32);
  const latencyToY = (ms) => toY(Math.max(Math.log10(ms) - MIN_EXPONENT, 0) / decadeCount);
  const drawRule = (y, color) => Object.assign(context, { fillStyle: getColor(color) }).fillRect(toX(0), Math.round(y), toX(1) - toX(0), 1);
  const drawText = (text, x, y, textAlign) => Object.assign(context, { fillStyle: getColor("muted"), textAlign }).fillText(text, x, y);
  for (let decade = 0; decade <= decadeCount; decade++) {
    const ms = 10 ** (decade + MIN_EXPONENT);
    const y = latencyToY(ms);
    drawRule(y, "line");
    drawText(ms < 1000 ? `${ms} ms` : `${ms / 1000} s`, toX(0) - 6, y + 4, "right");
    if (formatRight) drawText(formatRight(decade / decadeCount), toX(1) + 6, y + 4, "left");
  }
  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) drawText(formatX(fraction), toX(fraction), height - 5, "center");
  if (targetMs > 0) {
    drawRule(latencyToY(targetMs), "down");
    // The label takes the side that usually has no data.
    const [x, textAlign] = formatRight ? [toX(0) + 4, "left"] : [toX(1), "right"];
    drawText(`target ${Number(targetMs.toPrecision(6))} ms`, x, latencyToY(targetMs) - 4, textAlign);
  }
  return { context, toX, toY, latencyToY };
}
