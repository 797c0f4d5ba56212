// The demo's grid: one port's open shipments, sorted and paged by the gateway. Each click starts new live queries.

import { card, h, patch } from "../lib/dom.js";
import { grouped } from "../lib/format.js";
import { LiveViews } from "../lib/live.js";
import { table } from "./table.js";

const COLUMNS = ["shipment_id", "carrier_id", "status", "eta", "value_usd"];
const PAGE_ROWS = 8;

export function shipmentGrid(signal) {
  const element = h("div", { id: "grid" });
  const wanted = { port: 0, page: 0, order: { column: COLUMNS.length - 1, descending: true } };
  // The last page stays on the screen until the next has come.
  let [leave, live, shown] = [null, null, null];

  function follow(change) {
    const { port, page, order } = Object.assign(wanted, change);
    const from = `FROM shipments WHERE dest_port = ${port} AND status <> 'delivered'`;
    const orderBy = `${COLUMNS[order.column]} ${order.descending ? "DESC" : "ASC"}, shipment_id`;
    const queries = {
      page: `SELECT ${COLUMNS} ${from} ORDER BY ${orderBy} LIMIT ${PAGE_ROWS} OFFSET ${page * PAGE_ROWS}`,
      total: `SELECT count(*) ${from}`,
    };
    leave?.abort();
    leave = new AbortController();
    live = new LiveViews([], AbortSignal.any([signal, leave.signal]), draw, queries);
    draw();
  }

  function draw() {
    if (live.views.has("page") && live.views.has("total")) shown = { live, ...wanted };
    if (shown?.live.errors.size > 0) shown = null;
    const total = Number(shown?.live.rows("total")[0][0] ?? 0);
    const first = (shown?.page ?? 0) * PAGE_ROWS;
    const turn = (step) => () => follow({ page: wanted.page + step });
    const choosePort = ({ target }) => follow({ port: Math.trunc(target.valueAsNumber) || 0, page: 0 });
    const reorder = (order) => follow({ order, page: 0 });
    const rows = shown && { ...shown.live.views.get("page"), rows: shown.live.rows("page") };
    const controls = h(
      "div.row",
      h("label", "Port ", h("input", { type: "number", min: 0, max: 999, value: 0, oninput: choosePort })),
      h("button", { onclick: turn(-1), disabled: wanted.page === 0 }, "Previous"),
      h("button", { onclick: turn(1), disabled: (wanted.page + 1) * PAGE_ROWS >= total }, "Next"),
      h("span.faint", `${grouped(Math.min(first + 1, total))} to ${grouped(Math.min(first + PAGE_ROWS, total))} of ${grouped(total)}`),
    );
    const body = rows && h(live.isFresh ? "div" : "div.stale", table(rows, { limit: PAGE_ROWS, order: shown.order, reorder }));
    patch(element, card("Open shipments: a live query of your own", live.badge(), controls, live.failure("page") ?? body));
  }

  return { element, start: () => follow({}) };
}
