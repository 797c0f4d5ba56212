// The cluster at a glance: its vital figures, and freshness and throughput over time.

import { cluster } from "../lib/cluster.js";
import { isBehind, lacksCoordinator } from "../lib/diagnosis.js";
import { card, h, patch } from "../lib/dom.js";
import { compact, duration, grouped } from "../lib/format.js";
import { chart } from "./chart.js";

export function history() {
  const [tiles, lags, rates, worst] = [h("div.tiles"), chart(duration), chart(compact), h("span.faint")];
  const charts = h(
    "div.columns",
    card("Age of the results", worst, lags.element),
    card("Events a second", null, rates.element),
  );

  function draw() {
    const { status, samples, catalog } = cluster;
    const tile = (name, value, tone = "") => h(`div.card.${tone}`, h("span.faint", name), h("b", value));
    const rate = samples.at(-1).rate;
    const working = status.workers.filter((worker) => worker.vnodes > 0 && worker.state !== "down");
    patch(
      tiles,
      tile("Age of the results", duration(status.lag_ms), isBehind(status) ? "bad" : "good"),
      tile("Events a second", rate === null ? "…" : compact(rate)),
      tile("Events in all", compact(status.ingested_rows)),
      tile("Standing queries", grouped(catalog.views.filter((view) => view.materialized).length)),
      tile("Workers", lacksCoordinator(status) ? "unknown" : grouped(working.length)),
    );
    patch(worst, `at worst ${duration(Math.max(...samples.map(({ lag }) => lag)))}`);
    lags.draw(samples.map(({ at, lag }) => [at, lag]));
    rates.draw(samples.map(({ at, rate }) => [at, rate]));
  }
  return { element: h("div.stack", tiles, charts), draw };
}
