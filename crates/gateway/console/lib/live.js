// Holds views as they change. One subscription carries them all, so they always show the same epoch.
//
// It never resumes, but starts again from a snapshot: a tab outlives demos, and the next one's epochs are its own.

import { Refusal, parseRows, sleep } from "./api.js";
import { LAG_MS_MAX, sourceLag } from "./diagnosis.js";
import { h } from "./dom.js";
import { duration, grouped } from "./format.js";
import { TOO_LARGE, stream } from "./stream.js";

const EVERY_MS = 250;
/** Some message comes every second, even during a stall. */
const QUIET_MS_MAX = 3000;
/** After this long the connection is given up. It doubles each time, since the silence may be one large message. */
const SILENCE_MS_MAX = 5000;
const PATIENCE_MS_MAX = 60_000;
const RETRY_PAUSE_MS = 1000;
const ENDINGS = { view_dropped: "dropped", view_renamed: "renamed", view_failed: "stopped", unauthorized: "the token may no longer read this" };

export class LiveViews {
  /** By name, `{ columns, key, entries }`. An entry is a row and the number of its copies. */
  views = new Map();
  /** By name, the error of each view whose query fails. Such a view is not in `views` until it heals. */
  errors = new Map();
  epoch = null;
  lag = 0;
  sourceLag = 0;
  connected = false;
  /** Why the gateway refused or ended it, as `{ code, message }`. That may pass, as when a view is made again. */
  ended = null;
  #awaitsSnapshot = true;

  /** `queries` has the SQL of live queries, by the names under which they are to appear among the views. */
  constructor(names, signal, changed, queries = {}) {
    const query = new URLSearchParams({ views: names, every_ms: EVERY_MS });
    for (const [name, sql] of Object.entries(queries)) query.set(`query.${name}`, sql);
    this.#follow(query, signal, changed);
  }

  rows(name) {
    return [...this.views.get(name).entries.values()].flatMap(({ row, copies }) => Array(copies).fill(row));
  }

  /** What to show in place of a view's rows while it is in error. */
  failure(name) {
    const error = this.errors.get(name);
    return error && h("p.bad.toned", `In error: ${error.message}. It heals when the cause is gone.`);
  }

  /** Whether what it holds can be taken for the present. */
  get isFresh() {
    return this.connected && Math.max(this.lag, this.sourceLag) <= LAG_MS_MAX;
  }

  /** Says so, or why not. */
  badge() {
    if (this.ended) return h("span.pill.bad", ENDINGS[this.ended.code] ?? this.ended.message);
    if (this.epoch === null) return h("span.pill", "waiting for a snapshot");
    if (!this.connected) return h("span.pill.bad", `reconnecting, as of epoch ${grouped(this.epoch)}`);
    if (this.errors.size > 0) return h("span.pill.bad", "in error");
    if (this.lag > LAG_MS_MAX) return h("span.pill.warn", `${duration(this.lag)} behind`);
    if (this.sourceLag > LAG_MS_MAX) return h("span.pill.warn", `its source is ${sourceLag(this.sourceLag)}`);
    return h("span.pill.good", { "data-epoch": this.epoch }, `live at epoch ${grouped(this.epoch)}`);
  }

  async #follow(query, signal, changed) {
    const disconnect = () => {
      this.connected = false;
      if (!signal.aborted) changed();
    };
    for (let patience = SILENCE_MS_MAX; !signal.aborted && this.ended?.message !== TOO_LARGE.message; ) {
      const hangUp = new AbortController();
      this.#awaitsSnapshot = true;
      let [quiet, silent] = [null, setTimeout(() => hangUp.abort(), patience)];
      const take = (text) => {
        const message = parseRows(text);
        if (message.views) patience = SILENCE_MS_MAX;
        this.#apply(message);
        changed();
        [quiet, silent].forEach(clearTimeout);
        [quiet, silent] = [setTimeout(disconnect, QUIET_MS_MAX), setTimeout(() => hangUp.abort(), patience)];
      };
      try {
        await stream(`v1/subscribe?${query}`, AbortSignal.any([signal, hangUp.signal]), take);
      } catch (error) {
        // That a view was dropped or stopped says more than the refusals that follow.
        const isExplained = this.ended?.code?.startsWith("view_") && [400, 404].includes(error.status);
        if (error instanceof Refusal && error.status < 429 && !isExplained) this.ended = { message: error.message };
      }
      if (hangUp.signal.aborted) patience = Math.min(2 * patience, PATIENCE_MS_MAX);
      hangUp.abort();
      [quiet, silent].forEach(clearTimeout);
      disconnect();
      // All the screens on a gateway lose it together, and should not come back together.
      await sleep(RETRY_PAUSE_MS * (0.5 + Math.random()));
    }
  }

  #apply({ type, epoch, lag_ms, source_lag_ms = 0, views = {}, reason, error }) {
    const code = error?.code === "view_renamed" ? error.code : reason;
    if (type === "end") return void Object.assign(this, { connected: false, ended: { code, message: reason } });
    if (type === "snapshot") this.#awaitsSnapshot = false;
    if (type === "progress" && this.#awaitsSnapshot) return;
    if (type === "snapshot") this.errors.clear();
    for (const [name, view] of Object.entries(views)) {
      if (view.error) {
        this.errors.set(name, view.error);
        this.views.delete(name);
        continue;
      }
      const { columns, key, rows, put = rows ?? [], delete: gone = [] } = view;
      if (type === "snapshot") this.views.set(name, { columns, key, entries: new Map() });
      change(this.views.get(name), gone, put);
    }
    Object.assign(this, { epoch, lag: lag_ms, sourceLag: source_lag_ms, connected: true, ended: null });
  }
}

function change({ key, entries }, gone, put) {
  for (const id of gone.map((values) => JSON.stringify(values))) {
    if (--entries.get(id).copies === 0) entries.delete(id);
  }
  for (const row of put) {
    const id = JSON.stringify(key ? key.map((column) => row[column]) : row);
    entries.set(id, { row, copies: key ? 1 : 1 + (entries.get(id)?.copies ?? 0) });
  }
}
