// The operator's page: how fresh the results are, where the time goes, and who does the work.

import { cluster, rebalancesOf } from "../lib/cluster.js";
import { LAG_MS_MAX, STAGES, diagnose, toneOf } from "../lib/diagnosis.js";
import { bar, card, h, patch } from "../lib/dom.js";
import { bytes, cores, duration, grouped, percent } from "../lib/format.js";
import { history } from "../parts/history.js";
import { vnodeMap } from "../parts/vnodes.js";
import { workers } from "../parts/workers.js";
import { viewLink } from "./views.js";

const LIST_ROWS = 8;
const SLOW_EPOCHS_SHOWN = 3;

export function clusterPage() {
  const [glance, map, causes, moves, stalls, paces] = [history(), vnodeMap(), h("div.columns"), h("div"), h("div"), h("div")];
  const crew = workers({ point: map.point });
  const [division, doubles, plan] = [h("div"), h("div"), h("div")];

  function draw() {
    [glance, map, crew].forEach((part) => part.draw());
    const names = new Map(cluster.catalog.views.map(({ id, name }) => [id, name]));
    patch(causes, delays(cluster.status), costs(names), misses(cluster.status, names));
    patch(stalls, slowEpochs(cluster.status));
    patch(paces, cluster.status.pools.length > 1 && pools(cluster.status));
    paces.hidden = cluster.status.pools.length <= 1;
    division.hidden = cluster.status.teams.length <= cluster.status.pools.length;
    patch(division, !division.hidden && teams(cluster.status));
    doubles.hidden = division.hidden && cluster.status.teams.every((team) => team.twins.length === 0);
    patch(doubles, !doubles.hidden && twins(cluster.status));
    patch(plan, plans(cluster.status));
    patch(moves, rebalances(cluster.status));
  }

  const [left, right] = [h("div.stack", glance.element, paces, division, doubles, causes, stalls, crew.element), h("div.stack", map.element, plan, moves)];
  return { element: h("div.split", left, right), draw };
}

function delays(status) {
  const { timings, build, problems, stops } = status;
  const longest = Math.max(LAG_MS_MAX / 4, ...STAGES.map(({ field }) => timings[field]));
  const line = (name, value) => h("tr", h("td", name), h("td.number.barred", value));
  const stage = ({ field, name }) =>
    line(name, bar(timings[field] / longest, duration(timings[field]), timings[field] > LAG_MS_MAX / 2 ? "bad" : ""));
  const stopped = stops.map(({ name, kind, message }) => `The ${kind} ${name} has been stopped: ${message}.`);
  const failing = status.failing_views.map(({ name, error }) => `${name} is in error: ${error.message}.`);
  const paused = status.sinks.filter(({ state }) => state === "paused").map(({ name }) => `The sink ${name} is paused.`);
  const [diagnosis, troubles] = [diagnose(status), [...problems, ...stopped, ...failing]];
  return card(
    "Where the time goes",
    h("span.faint", "the longest, lately"),
    diagnosis ? h("p.warn.toned", diagnosis) : troubles.length === 0 && h("p.good.toned", "Nothing holds the results back."),
    troubles.map((problem) => h("p.bad.toned", problem)),
    paused.map((text) => h("p.warn.toned", text)),
    h(
      "table",
      STAGES.map(stage),
      line("Rows acknowledged, not yet computed", grouped(status.backlog_rows)),
      line("Rows diverted as late", grouped(status.late_rows)),
      line("Checkpoint, in the background", duration(timings.checkpoint_ms)),
      line("Epochs since the checkpoint", grouped(status.sealed_epoch - status.checkpoint_epoch)),
      build && line("Building new views", bar(build.progress, percent(build.progress))),
    ),
  );
}

function pools({ pools, workers }) {
  const row = ({ name, state, lag_ms, backlog_rows, backpressure }) =>
    h(
      "tr",
      h("td", name),
      h("td", h(`span.pill.${toneOf(state)}`, state)),
      h("td", backpressure ? "slows producers" : "falls behind"),
      h("td.number", grouped(workers.filter((worker) => worker.pool === name && worker.state !== "down").length)),
      h("td.number", grouped(backlog_rows)),
      h(lag_ms > LAG_MS_MAX ? "td.number.bad.toned" : "td.number", duration(lag_ms)),
    );
  const headings = h(
    "tr",
    ["name", "state", "when overloaded"].map((text) => h("th", text)),
    ["workers", "rows to compute", "behind"].map((text) => h("th.number", text)),
  );
  return card("Pools", h("span.faint", "each follows the log at its own pace"), h("div.scroll", h("table", headings, pools.map(row))));
}

function teams({ teams }) {
  const row = ({ name, reason, state, views, workers, load, strain, lag_ms }) =>
    h(
      "tr",
      h("td", name),
      h("td.prose", reason),
      h("td", h(`span.pill.${toneOf(state)}`, state)),
      [grouped(views), grouped(workers), load.toFixed(1), percent(strain)].map((text) => h("td.number", text)),
      h(lag_ms > LAG_MS_MAX ? "td.number.bad.toned" : "td.number", duration(lag_ms)),
    );
  const headings = h(
    "tr",
    ["name", "has", "state"].map((text) => h("th", text)),
    ["views", "workers", "busy workers", "strain", "behind"].map((text) => h("th.number", text)),
  );
  const note = h("span.faint", "made by table or for a costly view, and given workers by load");
  return card("Teams", note, h("div.scroll", h("table", headings, teams.map(row))));
}

function plans({ pools }) {
  const describe = ({ name, plan, workers_needed }) => [
    h("p", `The load of the pool ${name} needs ${grouped(workers_needed)} of its workers.`, plan.limit && ` The team ${plan.limit}.`),
    ...plan.decisions
      .slice(-LIST_ROWS)
      .reverse()
      .map(({ epoch, reason }) => h("p.faint", `At epoch ${grouped(epoch)}, ${reason}.`)),
  ];
  return card("Plan", h("span.faint", "what limits each pool, and why work moved"), pools.filter(({ plan }) => plan).flatMap(describe));
}

function twins({ teams }) {
  const row = ({ name, state, workers, load, lag_ms }) =>
    h(
      "tr",
      h("td", name),
      h("td", h(`span.pill.${toneOf(state)}`, state)),
      [grouped(workers), load.toFixed(1)].map((text) => h("td.number", text)),
      h(lag_ms > LAG_MS_MAX ? "td.number.bad.toned" : "td.number", duration(lag_ms)),
    );
  const headings = h(
    "tr",
    ["name", "state"].map((text) => h("th", text)),
    ["workers", "busy workers", "behind"].map((text) => h("th.number", text)),
  );
  const rows = teams.flatMap((team) => team.twins).map(row);
  const byReason = Map.groupBy(teams.filter((team) => team.twins_reason), (team) => team.twins_reason);
  const reasons = [...byReason].map(([reason, alike]) => h("p", `For ${alike.map((team) => team.name).join(", ")}, ${reason}.`));
  const note = h("span.faint", rows.length > 0 ? "each epoch comes from the twin that has it first" : "none just now");
  return card("Twins", note, reasons, rows.length > 0 && h("table", headings, rows));
}

function slowEpochs({ slow_epochs }) {
  const rows = ({ epoch, team, rows, sealed_at, duration_ms, critical_path }) => [
    h(
      "tr",
      h("td", h("b", `Epoch ${grouped(epoch)}`), ` in ${team}, ${grouped(rows)} rows, at ${new Date(sealed_at / 1000).toLocaleTimeString()}`),
      h("td.number", h("b", duration(duration_ms))),
    ),
    ...critical_path
      .filter((step) => step.duration_ms >= duration_ms / 20)
      .map((step) =>
        h("tr", h("td.prose", step.description), h("td.number.barred", bar(step.duration_ms / duration_ms, duration(step.duration_ms)))),
      ),
  ];
  const slowest = slow_epochs.toSorted((a, b) => b.duration_ms - a.duration_ms).slice(0, SLOW_EPOCHS_SHOWN);
  const body = slowest.length > 0 ? h("table", slowest.flatMap(rows)) : h("p.faint", "No epoch has been slow lately.");
  return card("Slowest epochs", h("span.faint", "what each waited for, in the last 15 minutes"), body);
}

function costs(names) {
  const costliest = [...cluster.costs].filter(([id]) => names.has(id)).slice(0, LIST_ROWS);
  const row = ([id, cost]) =>
    h(
      "tr",
      h("td", h("a", { href: viewLink(names.get(id)) }, names.get(id))),
      h("td.barred", bar(cost / costliest[0][1], cores(cost))),
    );
  const body =
    costliest.length > 0 ? h("table", costliest.map(row)) : h("p.faint", "No view has cost anything lately.");
  return card("Costliest views", h("span.faint", "1,000 mCPU is one core"), body);
}

/** Shown only while some view's state is read from disk. */
function misses({ view_misses }, names) {
  const most = view_misses.filter(([id]) => names.has(id)).slice(0, LIST_ROWS);
  const row = ([id, reads]) =>
    h(
      "tr",
      h("td", h("a", { href: viewLink(names.get(id)) }, names.get(id))),
      h("td.barred", bar(reads / most[0][1], grouped(Math.round(reads)))),
    );
  const aside = h("span.faint", "blocks read from disk a second");
  return most.length > 0 && card("Views that miss the cache", aside, h("table", most.map(row)));
}

function rebalances(status) {
  const row = ({ epoch, cause, worker, vnodes_moved, bytes_moved, duration_ms }) =>
    h(
      "tr",
      { title: `at epoch ${epoch}` },
      h("td", h(`span.pill.${toneOf(cause)}`, cause), ` ${worker}`),
      [`${grouped(vnodes_moved)} vnodes`, bytes(bytes_moved), duration(duration_ms)].map((it) => h("td.number", it)),
    );
  return card(
    "Rebalances",
    h("span.faint", "newest first"),
    h("table", rebalancesOf(status).slice(-LIST_ROWS).reverse().map(row)),
  );
}
