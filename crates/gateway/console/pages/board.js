// The demo's board: a few live views, beside the workers that can be upset while they keep moving.

import { cluster } from "../lib/cluster.js";
import { card, h, patch } from "../lib/dom.js";
import { LiveViews } from "../lib/live.js";
import { shipmentGrid } from "../parts/grid.js";
import { history } from "../parts/history.js";
import { table } from "../parts/table.js";
import { vnodeMap } from "../parts/vnodes.js";
import { workers } from "../parts/workers.js";
import { viewLink } from "./views.js";

const PANEL_ROWS = 6;

export function boardPage({ signal }) {
  const { board } = cluster.demo;
  const [panels, badge] = [h("div.columns", { id: "board" }), h("p")];
  const [glance, map, grid] = [history(), vnodeMap(), shipmentGrid(signal)];
  const crew = workers({ point: map.point, brief: true });
  let live = null;

  function panel({ view, title, is_league }) {
    const held = live?.views.get(view);
    const order = held && { column: is_league ? held.columns.length - 1 : 0, descending: is_league };
    const body = held && table({ ...held, rows: live.rows(view) }, { limit: PANEL_ROWS, order, bars: true });
    return card(title, h("a.faint", { href: viewLink(view) }, "SQL"), live?.failure(view) ?? body);
  }

  function drawPanels() {
    patch(panels, board.map(panel));
    panels.classList.toggle("stale", !live?.isFresh);
    patch(badge, live?.badge() ?? h("span.pill", "the views are being created"));
  }

  function draw() {
    const names = board.map(({ view }) => view);
    const exist = () => names.every((name) => cluster.catalog.views.some((view) => view.name === name));
    if (!live && exist()) {
      live = new LiveViews(names, signal, drawPanels);
      grid.start();
    }
    [glance, map, crew].forEach((part) => part.draw());
    drawPanels();
  }

  const left = h("div.stack", glance.element, panels, grid.element);
  const right = h("div.stack", map.element, crew.element, badge);
  return { element: h("div.split", left, right), draw };
}
