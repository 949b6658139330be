// Numbers and times as text.

export const MISSING = "–";
const DEFAULT_CONFIDENCE = 0.95;

export function formatCount(count) {
  return count?.toLocaleString("en-US") ?? MISSING;
}

export function formatPercent(fraction) {
  if (fraction > 0 && fraction < 0.001) return "<0.1%";
  return `${formatFixed(100 * fraction, 1)}%`;
}

export function formatConfidence(confidence) {
  return `${Number((100 * confidence).toPrecision(10))}%`;
}

/** Formats `digitCount` significant digits of `value`, and all digits before its decimal point. */
export function formatSignificant(value, digitCount = 3) {
  const isOrdinary = value === 0 || (Math.abs(value) >= 1e-5 && Math.abs(value) < 1e9);
  if (!isOrdinary) return value.toExponential(digitCount - 1);
  const maximumSignificantDigits = Math.max(digitCount, Math.abs(value).toFixed(0).length);
  const options = { maximumSignificantDigits, roundingMode: "halfEven" };
  return new Intl.NumberFormat("en-US", options).format(value.toFixed(100));
}

/** Rounds the exact `value`, and a tie to the even digit, as the command line does. */
function formatFixed(value, digitCount) {
  const format = new Intl.NumberFormat("en-US", {
    minimumFractionDigits: digitCount,
    maximumFractionDigits: digitCount,
    roundingMode: "halfEven",
    signDisplay: "negative",
    useGrouping: false,
  });
  return format.format(value.toFixed(100));
}

const getLastDigitExponent = (resolution) => Math.floor(Math.log10(resolution) + 1e-9);

/** Formats `value` so that a difference of `resolution` shows in its last digit. */
export function formatAtResolution(value, resolution) {
  const exponent = getLastDigitExponent(resolution);
  if (exponent >= -8 && Math.abs(value) < 1e9)
    return formatFixed(value, Math.max(0, -exponent));
  if (value === 0) return "0";
  const digitCount = Math.floor(Math.log10(Math.abs(value))) - exponent;
  return value.toExponential(Math.min(16, Math.max(0, digitCount)));
}

/** Returns the resolution that shows three digits of the half-width, as the command line does. */
export function getResolution(interval) {
  return (interval.upper - interval.lower || Math.abs(interval.upper) || 1) / 200;
}

/** Formats `bound`, rounded away from its interval: down if `direction` is -1, and up if it is 1. */
function formatBound(bound, direction, resolution) {
  const nearest = formatAtResolution(bound, resolution);
  if (direction * (Number(nearest) - bound) >= 0) return nearest;
  // Only exponential notation has a last digit above the units.
  const exponent = Math.min(getLastDigitExponent(resolution), nearest.includes("e") ? Infinity : 0);
  const outer = Number(nearest) + direction * 10 ** exponent;
  return formatAtResolution(outer, resolution);
}

/** Formats `interval`, rounded outward, so that the text never claims more than the numbers. */
export function formatInterval({ lower, upper }, resolution = getResolution({ lower, upper })) {
  return `[${formatBound(lower, -1, resolution)}, ${formatBound(upper, 1, resolution)}]`;
}

/** Returns the confidence of `interval` for a place that does not name it, unless it is the default. */
export const describeConfidence = ({ confidence }) =>
  confidence === DEFAULT_CONFIDENCE ? "" : ` at ${formatConfidence(confidence)}`;

export function formatEstimate({ estimate, interval }) {
  return formatAtResolution(estimate, getResolution(interval));
}

export function formatSigned(text) {
  return Number(text) > 0 ? `+${text}` : text;
}

export function formatBytes(size) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${formatSignificant(size / 1024 ** exponent)} ${unit}`;
}

/** Formats in UTC, the zone of the date filters and of the command line. */
export function formatTime(unixSeconds) {
  return `${new Date(1000 * unixSeconds).toISOString().slice(0, 16).replace("T", " ")} UTC`;
}
