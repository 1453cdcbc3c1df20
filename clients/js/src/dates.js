const DATE_TIME =
  /^([+-]?\d{4,9})-(\d\d)-(\d\d)T(\d\d):(\d\d)(?::(\d\d)(?:\.(\d{1,9}))?)?(?:Z|([+-])([\d:]+))/;

/** Freezing doesn't protect a Date's time, so these hide its setters. */
const NO_SETTERS = Object.fromEntries(
  Object.getOwnPropertyNames(Date.prototype)
    .filter((name) => name.startsWith("set"))
    .map((name) => [name, { value: refuseChange }]),
);

function refuseChange() {
  throw new TypeError("a Date that a node sent can't be changed; change a copy, new Date(date)");
}

/**
 * The Date of a datetime's text. It keeps that text as `iso`, with the zone and the nanoseconds that
 * a Date has no room for. Null if it is out of a Date's range.
 * @param {string} iso
 */
export function toDate(iso) {
  const [, year, month, day, hour, minute, second = 0, fraction = "", sign, offset = ""] =
    DATE_TIME.exec(iso) ?? [];
  const [hours = 0, minutes = 0, seconds = 0] = offset.split(":").map(Number);
  const ahead = (sign === "-" ? -1 : 1) * (hours * 3600 + minutes * 60 + seconds);
  const millis = Number(fraction.padEnd(3, "0").slice(0, 3));
  const date = new Date(0);
  date.setUTCFullYear(Number(year), Number(month) - 1, Number(day));
  date.setUTCHours(Number(hour), Number(minute), Number(second) - ahead, millis);
  if (Number.isNaN(date.getTime())) return null;
  Object.defineProperty(date, "iso", { value: iso });
  return Object.freeze(Object.defineProperties(date, NO_SETTERS));
}

/**
 * The text of a valid Date: as it came from a node, unless it has been set to another time since.
 * @param {Date & { iso?: string }} date
 */
export function toText(date) {
  return date.iso && toDate(date.iso)?.getTime() === date.getTime() ? date.iso : date.toISOString();
}
