// Holds views as they change. One subscription carries them all, so they always show the same epoch.
//
// It never resumes, but starts again from a snapshot: a tab outlives demos, and the next one's epochs are its own.

import { Refusal, parse, request, sleep } from "./api.js";
import { LAG_MS_MAX } from "./diagnosis.js";
import { h } from "./dom.js";
import { duration, grouped } from "./format.js";

const EVERY_MS = 250;
/** Some message comes every second, even during a stall. */
const SILENCE_MS_MAX = 5000;
const RETRY_PAUSE_MS = 1000;
/** A larger view would freeze the tab. */
const MESSAGE_CHARACTERS_MAX = 32 * 1024 * 1024;
const TOO_LARGE = { message: "This view is too large for a browser. Query it, with a LIMIT." };

export class LiveViews {
  /** By name, `{ columns, key, entries }`. An entry is a row and the number of its copies. */
  views = new Map();
  /** By name, the error of each view whose query fails. Such a view is not in `views` until it heals. */
  errors = new Map();
  epoch = null;
  lag = 0;
  connected = false;
  /** Why the gateway refused or ended it. That may pass, as when a view is made again. */
  ended = null;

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
  badge() {
    if (this.ended) return h("span.pill.bad", this.ended);
    if (this.epoch === null) return h("span.pill", "waiting for a snapshot");
    if (!this.connected) return h("span.pill.bad", `reconnecting, as of epoch ${grouped(this.epoch)}`);
    if (this.lag > LAG_MS_MAX) return h("span.pill.warn", `${duration(this.lag)} behind`);
    return h("span.pill.good", { "data-epoch": this.epoch }, `live at epoch ${grouped(this.epoch)}`);
  }

  async #follow(query, signal, changed) {
    while (!signal.aborted && this.ended !== TOO_LARGE.message) {
      try {
        for await (const line of lines(`v1/subscribe?${query}`, signal)) {
          this.#apply(parse(line));
          changed();
        }
      } catch (error) {
        if (error instanceof Refusal && error.status < 429) this.ended = error.message;
      }
      this.connected = false;
      // All the screens on a gateway lose it together, and should not come back together.
      await sleep(RETRY_PAUSE_MS * (0.5 + Math.random()));
    }
  }

  #apply({ type, epoch, lag_ms, views = {}, reason, error }) {
    if (type === "end") return void (this.ended = error?.message ?? reason.replace("_", " "));
    if (type === "progress" && !this.connected) return;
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
    Object.assign(this, { epoch, lag: lag_ms, connected: true, ended: null });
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

/** The whole lines of a reply, until it ends or falls silent. */
async function* lines(path, signal) {
  const hangUp = new AbortController();
  const patience = () => setTimeout(() => hangUp.abort(), SILENCE_MS_MAX);
  let timer = patience();
  try {
    const { body } = await request(path, { signal: AbortSignal.any([signal, hangUp.signal]) });
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = "", piece; !(piece = await reader.read()).done;) {
      clearTimeout(timer);
      timer = patience();
      const parts = piece.value.split("\n");
      parts[0] = rest + parts[0];
      rest = parts.pop();
      if (rest.length > MESSAGE_CHARACTERS_MAX) throw new Refusal(413, TOO_LARGE);
      yield* parts.filter(Boolean);
    }
  } finally {
    clearTimeout(timer);
    hangUp.abort();
  }
}
