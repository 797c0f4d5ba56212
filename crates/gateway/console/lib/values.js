// The values of rows: their text, and their order.

export const isNumeric = ({ type }) => /^(smallint|integer|bigint|real|double precision|numeric[^[]*)$/.test(type);

/** With every digit that the gateway sent. */
export const textOf = (value) => (typeof value === "object" ? (value.source ?? JSON.stringify(value)) : String(value));

/** A document that is only a string keeps its quotes, or `"123"` would look like the number. */
export const shownText = (value, { type }) => (/^jsonb?$/.test(type) && typeof value === "string" ? JSON.stringify(value) : textOf(value));

/** The nearest double, which is good for charts. */
export const approximate = (value) => (typeof value === "number" ? value : Number(textOf(value)));

/** A function that orders a column's values as SQL does. None of them may be NULL. */
export function comparator(column) {
  if (isNumeric(column)) return compareNumbers;
  if (/^(date|timestamp[^[]*)$/.test(column.type)) return compareTimes;
  const key = /^interval[^[]*$/.test(column.type) ? microseconds : textOf;
  return (a, b) => compare(key(a), key(b));
}

const compare = (a, b) => (a > b) - (a < b);

function compareNumbers(a, b) {
  const [x, y] = [approximate(a), approximate(b)];
  if (Number.isNaN(x) || Number.isNaN(y)) return Number.isNaN(x) - Number.isNaN(y);
  if (x !== y) return compare(x, y);
  // They round alike, so they have the same sign, and their digits decide.
  const [left, right] = [textOf(a), textOf(b)];
  const wholeDigits = (text) => (text.includes("Infinity") ? Infinity : text.split(".")[0].length);
  return (compare(wholeDigits(left), wholeDigits(right)) || compare(left, right)) * Math.sign(x);
}

function compareTimes(a, b) {
  const [[yearOfA, restOfA], [yearOfB, restOfB]] = [yearAndRest(a), yearAndRest(b)];
  return compare(yearOfA, yearOfB) || compare(restOfA, restOfB);
}

/** Of a date or a timestamp. Without its `Z`, the rest sorts as text. */
function yearAndRest(text) {
  if (text.endsWith("infinity")) return [text.startsWith("-") ? -Infinity : Infinity, ""];
  const [, year, rest] = /^(\+?\d+)([-T:.\d]*)/.exec(text);
  return [Number(year), rest];
}

/** As in PostgreSQL's comparisons, a month has 30 days. */
const DAYS = { year: 360n, mon: 30n, day: 1n };

/** Of an interval such as `1 year 2 mons -3 days +04:05:06.7`. */
function microseconds(text) {
  if (text.endsWith("infinity")) return text.startsWith("-") ? -Infinity : Infinity;
  const days = [...text.matchAll(/(-?\d+) (year|mon|day)/g)].reduce((sum, [, count, unit]) => sum + BigInt(count) * DAYS[unit], 0n);
  const [, sign, hours = 0, minutes = 0, seconds = 0] = /(-?)(\d+):(\d+):([\d.]+)/.exec(text) ?? [];
  const time = (BigInt(hours) * 60n + BigInt(minutes)) * 60_000_000n + BigInt(Math.round(seconds * 1e6));
  return days * 86_400_000_000n + (sign ? -time : time);
}
