// Rows as a table. The last column of numbers doubles as a bar chart.

import { bar, h } from "../lib/dom.js";
import { grouped } from "../lib/format.js";
import { approximate, comparator, isNumeric, shownText, textOf } from "../lib/values.js";

/** The position of the column that a chart shows, or -1. */
export const measureOf = ({ columns, key }) => columns.findLastIndex((it, at) => isNumeric(it) && !key?.includes(at));

/**
 * Shows the first `limit` rows. `order` is `{ column, descending }`, or null to leave them as they are.
 * With `reorder`, a click on a heading asks for another order.
 */
export function table({ columns, key, rows }, { limit, order = null, reorder = null, bars = false }) {
  const shown = order ? first(rows, limit, comparison(columns, order)) : rows.slice(0, limit);
  const measure = bars ? measureOf({ columns, key }) : -1;
  const size = (row) => Math.abs(approximate(row[measure] ?? 0)) || 0;
  const greatest = Math.max(Number.MIN_VALUE, ...shown.map(size));
  const kinds = columns.map((it, at) => (at === measure ? "number.barred" : isNumeric(it) && at > 0 ? "number" : ""));

  const heading = ({ name, type }, column) => {
    const isOrder = order?.column === column;
    const onclick = () => reorder({ column, descending: !(isOrder && order.descending) });
    const text = reorder ? h("button", { onclick }, name, isOrder && (order.descending ? " ↓" : " ↑")) : name;
    return h(`th.${kinds[column]}`, { title: type }, text);
  };
  const cell = (value, at, row) => {
    if (value === null) return h(`td.faint.${kinds[at]}`, "NULL");
    if (at === measure) return h("td", bar(size(row) / greatest, withCommas(textOf(value))));
    return h(`td.${kinds[at]}`, h("div.value", shownText(value, columns[at])));
  };
  const body = shown.map((row) => h("tr", row.map(cell)));
  return h("table", h("thead", h("tr", columns.map(heading))), h("tbody", body));
}

/** Four digits may be a year, and get none. */
const withCommas = (number) => number.replace(/(?<=^-?)\d{5,}/, (digits) => grouped(BigInt(digits)));

export const howMany = (count, limit) =>
  count > limit ? `${grouped(limit)} of ${grouped(count)} rows` : `${grouped(count)} row${count === 1 ? "" : "s"}`;

function comparison(columns, { column, descending }) {
  const compare = comparator(columns[column]);
  return (a, b) => {
    if (a[column] === null || b[column] === null) return (a[column] === null) - (b[column] === null);
    return compare(a[column], b[column]) * (descending ? -1 : 1);
  };
}

/** Without sorting them all, since this is done for every change of a view that may be large. */
function first(rows, limit, compare) {
  let [best, cutoff] = [[], null];
  for (const row of rows) {
    if (cutoff && compare(row, cutoff) >= 0) continue;
    if (best.push(row) < 2 * limit) continue;
    best = best.sort(compare).slice(0, limit);
    cutoff = best.at(-1);
  }
  return best.sort(compare).slice(0, limit);
}
