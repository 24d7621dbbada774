// Formats numbers, times and lists.

export const NO_VALUE = "–";
const MAX_LIST_ITEMS = 8;

export const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const formatRate = (rate) => formatCount(Math.round(rate));
export const formatLatency = (ms) => (ms > 0 ? `${ms.toFixed(1)} ms` : NO_VALUE);
export const formatKind = (kind) => kind.replaceAll("_", " ");

export function formatSize(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

// Omits the date if it is today's.
export function formatTime(time) {
  const date = new Date(time);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
}

// Returns the first items with separators between them, and the count of the others.
export function formatList(items, formatItem = String, maxCount = MAX_LIST_ITEMS) {
  const parts = items.slice(0, maxCount).flatMap((item) => [", ", formatItem(item)]).slice(1);
  return items.length > maxCount ? [...parts, ` and ${items.length - maxCount} more`] : parts;
}
