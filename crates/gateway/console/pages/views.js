// Any materialized view, as a live table and chart, beside a list to search for it in.

import { runSql } from "../lib/api.js";
import { HISTORY_MS, cluster } from "../lib/cluster.js";
import { card, h, patch } from "../lib/dom.js";
import { byName, compact, cores } from "../lib/format.js";
import { LiveViews } from "../lib/live.js";
import { approximate } from "../lib/values.js";
import { chart } from "../parts/chart.js";
import { howMany, measureOf, table } from "../parts/table.js";

const LIST_ROWS = 200;
const TABLE_ROWS = 200;
/** So many of the costliest views are always in the list. */
const LEADERS = 20;

export const viewLink = (name) => `#/views/${encodeURIComponent(name)}`;

// These outlive the page, so that choosing a view keeps the list as it was.
const search = h("input", { type: "search", placeholder: "Search names and SQL", "aria-label": "Search" });
const list = h("div.list.scroll.tall");
let [listed, scrolled] = [null, 0];
list.onscroll = () => (scrolled = list.scrollTop);

export function viewsPage({ argument: name, signal }) {
  const count = h("span.faint");
  const view = name ? liveView(name, signal) : null;
  let isNew = true;

  // A list that followed the costs could not be clicked, so it is sorted only when it would be wrong otherwise.
  function matches(costs) {
    const leaders = new Set([...costs.keys()].slice(0, LEADERS));
    const lacksLeader = listed?.views.slice(LIST_ROWS).some(({ id }) => leaders.has(id));
    const isOutdone = listed?.views.some(({ id }) => costs.get(id) > 2 * (costs.get(listed.views[0].id) ?? 0));
    if (listed?.catalog !== cluster.catalog || listed.words !== search.value || lacksLeader || isOutdone) {
      const words = search.value.toLowerCase();
      const has = (it) => it.materialized && `${it.name} ${it.sql}`.toLowerCase().includes(words);
      const order = (a, b) => (costs.get(b.id) ?? 0) - (costs.get(a.id) ?? 0) || byName(a.name, b.name);
      listed = { catalog: cluster.catalog, words: search.value, views: cluster.catalog.views.filter(has).sort(order) };
    }
    return listed.views;
  }

  function draw() {
    const { costs } = cluster;
    const views = matches(costs);
    const link = (it) =>
      h(
        "a",
        { href: viewLink(it.name), "aria-current": it.name === name && "true" },
        h("span", it.name),
        mark(it) ?? h("span.faint", costs.has(it.id) && cores(costs.get(it.id))),
      );
    patch(count, views.length > LIST_ROWS ? `the costliest ${LIST_ROWS} of ${views.length}` : String(views.length));
    patch(list, views.slice(0, LIST_ROWS).map(link));
    if (list.scrollTop === 0) list.scrollTop = scrolled;
    view?.draw();
    // On a narrow screen it lies under the list.
    if (view && isNew && view.element.getBoundingClientRect().top > innerHeight / 2) view.element.scrollIntoView();
    isNew = false;
  }

  search.oninput = draw;
  const hint = h("p.card", "Choose a view to watch it change, or ", h("a", { href: "#/sql" }, "create one"), ".");
  const chooser = card("Views", count, h("div.stack", search, list));
  return { element: h("div.browser", chooser, view?.element ?? hint), draw };
}

const stopOf = (name) => cluster.status.stops.find((stop) => stop.kind === "view" && stop.name === name);
const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** For a view in the list that has no rows to give. */
function mark({ id, name }) {
  if (stopOf(name)) return h("span.faint.pill.bad", "stopped");
  if (cluster.status.failing_views.some((view) => view.id === id)) return h("span.faint.pill.bad", "in error");
}

/** What has become of a view that is stopped or dropped, and what to do about it. */
function advice(name, live) {
  const stop = stopOf(name);
  if (stop) {
    const resume = h("pre", `ALTER MATERIALIZED VIEW ${quoted(name)} RESUME`);
    return [h("p.bad.toned", `The cluster has stopped this view: ${stop.message}. Remove the cause, and then run:`), resume];
  }
  if (live.ended?.code === "view_dropped") return h("p.bad.toned", "This view was dropped. It will be shown again if you create it again.");
}

/** What bounds a view's state, and what to change if nothing does. */
function stateBound({ bound, notes }) {
  const pill = h(bound === "nothing" ? "span.pill.bad" : "span.pill", `bounded by: ${bound}`);
  return [h("p", pill), ...notes.map((note) => h("p", note))];
}

function liveView(name, signal) {
  const [badge, sql, count, rows, title] = [h("span"), h("pre"), h("span.faint"), h("div.scroll.tall"), h("span")];
  const totals = chart(compact);
  const trend = card(title, null, totals.element);
  const [notice, state] = [h("div"), h("div", { id: "state" })];
  const plan = planCard(() => followed()?.name ?? name);
  // The parameter `views` is a list, so it can't carry a name with a comma.
  const [names, queries] = name.includes(",") ? [[], { [name]: `TABLE ${quoted(name)}` }] : [[name], {}];
  const live = new LiveViews(names, signal, changed, queries);
  const named = () => cluster.catalog.views.find((it) => it.materialized && it.name === name);
  // A subscription follows its view through a rename.
  const followed = () => named() ?? cluster.catalog.views.find((it) => it.materialized && it.former_names.includes(name));
  let [order, points, columns] = [null, [], null];

  function changed() {
    drawState();
    if (live.errors.has(name)) [rows, count].forEach((part) => patch(part));
    if (!live.views.has(name)) return;
    const held = { ...live.views.get(name), rows: live.rows(name) };
    const measure = measureOf(held);
    // A view that was replaced may have other columns.
    if (columns !== JSON.stringify(held.columns)) [order, points, columns] = [null, [], JSON.stringify(held.columns)];
    order ??= measure < 0 ? { column: 0, descending: false } : { column: measure, descending: true };
    const reorder = (wanted) => {
      order = wanted;
      changed();
    };
    patch(rows, table(held, { limit: TABLE_ROWS, order, reorder, bars: true }));
    patch(count, howMany(held.rows.length, TABLE_ROWS));

    const total = held.rows.reduce((sum, row) => sum + (measure < 0 ? 1 : approximate(row[measure] ?? 0) || 0), 0);
    if (live.connected) points = [...points.filter(([at]) => at > Date.now() - HISTORY_MS), [Date.now(), total]];
    patch(title, measure < 0 ? "Number of rows" : `Sum of ${held.columns[measure].name}`);
  }

  function drawState() {
    patch(badge, stopOf(name) ? h("span.pill.bad", "stopped") : live.badge());
    const present = followed()?.name ?? name;
    const renamed = present !== name && h("p.warn.toned", "This view has been renamed to ", h("a", { href: viewLink(present) }, present), ".");
    patch(notice, renamed, advice(present, live) ?? live.failure(name));
    [rows, trend].forEach((part) => part.classList.toggle("stale", !live.isFresh || live.errors.has(name) || Boolean(stopOf(name))));
  }

  function draw() {
    drawState();
    const view = followed();
    plan.draw(view);
    patch(sql, view?.sql);
    patch(state, view?.state && stateBound(view.state));
    totals.draw(points);
  }
  return { element: h("div.stack", { id: "view" }, card(name, badge, sql, notice), trend, card("Rows", count, rows), card("State", null, state), plan.element), draw };
}

/** The view's operators with their rows, CPU time and state. It is fetched on request, since every worker has to answer. */
function planCard(presentName) {
  const plan = h("pre.scroll.unwrapped", { id: "plan" });
  let definition;
  async function analyze() {
    const asked = definition;
    patch(plan, "Waiting for the view's workers…");
    const reply = runSql(`EXPLAIN ANALYZE MATERIALIZED VIEW ${quoted(presentName())}`);
    const text = await reply.then(({ rows }) => rows.join("\n"), (error) => error.message);
    if (!asked || asked === definition) patch(plan, text);
  }
  function draw(view) {
    const present = view && `${view.id} ${view.sql}`;
    if (definition && definition !== present) patch(plan);
    definition = present;
  }
  return { element: card("Plan", h("button", { onclick: analyze }, "Analyze"), plan), draw };
}
