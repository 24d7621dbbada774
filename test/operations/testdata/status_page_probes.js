// Functions that the tests call inside the status page.

// Returns the WCAG 2 contrast ratio between the text and the background of an element.
function measureContrast(selector) {
  const linearize = (channel) => (channel <= 0.04045 ? channel / 12.92 : ((channel + 0.055) / 1.055) ** 2.4);
  const { color, backgroundColor } = getComputedStyle(document.querySelector(selector));
  const luminances = [color, backgroundColor].map((text) => {
    const [red, green, blue] = text.match(/\d+/g).map((value) => linearize(value / 255));
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
  });
  return (Math.max(...luminances) + 0.05) / (Math.min(...luminances) + 0.05);
}

// Returns the pixels between lowMs and highMs on a latency axis that includes maxMs.
async function measureAxisDistance(lowMs, highMs, maxMs) {
  const { countDecades, drawAxes } = await import("/assets/axes.js");
  const { latencyToY } = drawAxes("history", countDecades(maxMs), 0, String);
  return latencyToY(lowMs) - latencyToY(highMs);
}

// Redraws the canvases, and returns the texts on that with id.
function listCanvasTexts(id) {
  const context = document.getElementById(id).getContext("2d");
  const texts = [];
  context.fillText = (text) => texts.push(String(text));
  window.dispatchEvent(new Event("resize"));
  delete context.fillText;
  window.dispatchEvent(new Event("resize"));
  return texts;
}

// Polls on a fake clock, with replies that take replyDurationsMs. Returns the delay after each reply.
async function listRefreshDelays(replyDurationsMs) {
  const { pollReports } = await import("/assets/polling.js");
  const { promise, resolve, reject } = Promise.withResolvers();
  const delays = [];
  let time = 0;
  let hasReport = false;
  performance.now = () => time;
  window.fetch = async () => {
    time += replyDurationsMs[delays.length];
    return Response.json({ nodes: [] });
  };
  window.setTimeout = (callback, delay) => {
    if (!hasReport) return;
    hasReport = false;
    if (delays.push(delay) < replyDurationsMs.length) callback();
    else resolve(delays);
  };
  pollReports(() => (hasReport = true), reject);
  return promise;
}

// Scrolls a table to its right end, and returns the left offset of each cell of its first body row.
function scrollTableRight(selector) {
  const table = document.querySelector(selector);
  table.parentElement.scrollLeft = table.scrollWidth;
  return [...table.tBodies[0].rows[0].cells].map((cell) => cell.getBoundingClientRect().left);
}
