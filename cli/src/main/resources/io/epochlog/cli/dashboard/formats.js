const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const COUNT_FORMAT = new Intl.NumberFormat("en-US");
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCount = (count) => COUNT_FORMAT.format(count);

export const formatCompactCount = (count) => COMPACT_FORMAT.format(count);

export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");

export function formatBytes(byteCount) {
  const unitIndex = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${(byteCount / 1024 ** unitIndex).toFixed(unitIndex === 0 ? 0 : 1)} ${BYTE_UNITS[unitIndex]}`;
}

export function formatDuration(totalSeconds) {
  const seconds = Math.round(totalSeconds);
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes === 0) return `${seconds}s`;
  if (hours === 0) return `${minutes}m ${seconds % 60}s`;
  return hours < 24 ? `${hours}h ${minutes % 60}m` : `${Math.floor(hours / 24)}d ${hours % 24}h`;
}
