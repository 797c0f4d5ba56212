// Each worker's load. In the demo, also the buttons that upset them.

import { json } from "../lib/api.js";
import { cluster } from "../lib/cluster.js";
import { lacksCoordinator, toneOf } from "../lib/diagnosis.js";
import { bar, card, h, patch } from "../lib/dom.js";
import { byName, bytes, percent } from "../lib/format.js";
import { colourOf } from "./vnodes.js";

/** Of more workers than this, only those that most need a look are listed. The rest are found by name. */
const FEW = 32;
const BUSY_SHARE = 0.8;

const holdsBack = ({ name }) => cluster.status.bottleneck?.split(" ").includes(name);

/** Load counts in coarse steps, so that the rows do not trade places all the time. */
const urgency = (worker) => (holdsBack(worker) ? 12 : worker.state === "active" ? Math.round(worker.busy * 10) : 11);

/** `point` is told which worker the pointer is on. A brief table has only what fits beside the board. */
export function workers({ point, brief = false }) {
  const [body, aside, complaint] = [h("div.scroll"), h("span.faint"), h("p.bad.toned")];
  const search = h("input", { type: "search", placeholder: "Find a worker", "aria-label": "Worker", oninput: draw });
  const slowed = new Set();

  async function inflict(fault, name) {
    try {
      cluster.demo = await json(`v1/demo?fault=${name ? `${fault}:${name}` : fault}`, { method: "POST" });
      slowed[fault === "slow" ? "add" : "delete"](name);
      patch(complaint);
    } catch (error) {
      patch(complaint, error.message);
    }
    draw();
  }

  function buttons({ name, state }) {
    const disabled = !cluster.demo.running.includes(name);
    const button = (fault, text, tone) =>
      h(`button.${tone}`, { disabled, "aria-label": `${text} ${name}`, onclick: () => inflict(fault, name) }, text);
    const pace =
      slowed.has(name) || state === "slow" ? button("resume", "Cure", "good") : button("slow", "Slow", "warn");
    return h("td.number", pace, button("drain", "Drain", "warn"), button("kill", "Kill", "bad"));
  }

  function row(worker) {
    const { name, pool, teams, state, busy, speed, vnodes, state_bytes, resident_bytes, disk_bytes, stored_bytes, usage } = worker;
    const [isUp, place] = [state !== "down", teams.join(", ") || pool];
    const known = lacksCoordinator(cluster.status) ? "unknown" : state;
    const sizes = [percent(speed), String(vnodes), ...[state_bytes, resident_bytes, disk_bytes, stored_bytes, usage.memory_bytes].map(bytes)];
    // Not on the whole row: a pointer that rests on a button would dim the map just when there is a move to watch.
    const pointing = { onpointerenter: () => point(name), onpointerleave: () => point(null) };
    return h(
      "tr",
      h("td", pointing, h("span.swatch", { style: `background: ${colourOf(name)}` }), name, place !== "default" && h("span.faint", ` in ${place}`)),
      h("td", holdsBack(worker) ? h("span.pill.bad", "holds back") : h(`span.pill.${toneOf(known)}`, known)),
      h(brief ? "td" : "td.barred", isUp && bar(busy, percent(busy), busy > BUSY_SHARE ? "bad" : "")),
      !brief && sizes.map((text) => h("td.number", isUp && text)),
      cluster.demo && buttons(worker),
    );
  }

  function draw() {
    const all = cluster.status.workers.toSorted((a, b) => byName(a.name, b.name));
    const areMany = all.length > FEW;
    const found = areMany ? all.filter(({ name }) => name.includes(search.value)) : all;
    if (areMany) found.sort((a, b) => urgency(b) - urgency(a));
    body.classList.toggle("stale", lacksCoordinator(cluster.status));
    search.hidden = !areMany;
    const headings = h(
      "tr",
      ["name", "state", "busy"].map((text) => h("th", text)),
      !brief && ["speed", "vnodes", "state size", "in memory", "on disk", "in store", "process"].map((text) => h("th.number", text)),
      cluster.demo && h("th"),
    );
    patch(body, h("table", h("thead", headings), h("tbody", found.slice(0, FEW).map(row))));
    const add = cluster.demo && h("button.primary", { onclick: () => inflict("join") }, "Add a worker");
    patch(aside, add || (areMany && `${FEW} of ${all.length}, the troubled and the busiest first`));
  }
  return { element: card("Workers", h("span.row", aside, search), body, complaint), draw };
}
