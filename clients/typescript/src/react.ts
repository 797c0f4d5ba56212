/** React hooks for live queries. */

import { useEffect, useRef, useState } from "react";

import { type Client, FreshetError, type Live, type Query, type Row, encode } from "./freshet.js";

export type LiveResult = {
  /** In no particular order. While other queries are loading, those of the last ones, so that a grid does not flicker. */
  rows: Row[];
  /** The query fails on the present data and will heal, or else it was refused or ended. */
  error: FreshetError | null;
  /** Nothing has come for these very queries yet, or the connection is being restored. The rows are old, if there are any. */
  loading: boolean;
  /** Messages for these very queries are coming. */
  connected: boolean;
  epoch: number | null;
  /** How long the cluster took to bring the rows here. It grows while the cluster is stalled. */
  lag_ms: number;
  /** How long ago the slowest source of the rows was last known to be read to its end. It is 0 if all are. */
  source_lag_ms: number;
};

const NOTHING: LiveResult = { rows: [], error: null, loading: true, connected: false, epoch: null, lag_ms: 0, source_lag_ms: 0 };

type Held = { client: Client; key: string; results: Record<string, LiveResult> };
type Wanted = { key: string; queries: Record<string, string | Query> };
type Followed = { key: string; leave: AbortController };

/**
 * Follows a query for as long as the component is shown. It starts again when the SQL changes. When only a value changes, as
 * while a map is dragged, the old rows stay live until the new ones come, and values that change meanwhile are skipped.
 */
export function useLiveQuery(client: Client, query: string | Query, everyMs = 0): LiveResult {
  return useLiveQueries(client, { query }, everyMs).query;
}

/** As `useLiveQuery`, for several queries that always show the same epoch. */
export function useLiveQueries<Name extends string>(
  client: Client,
  queries: Record<Name, string | Query>,
  everyMs = 0,
): Record<Name, LiveResult> {
  const names = Object.keys(queries) as Name[];
  const encoded = names.map((name) => [name, encode(queries[name])] as const);
  const [key, texts] = [JSON.stringify(encoded), JSON.stringify(encoded.map(([name, { text }]) => [name, text]))];
  const [held, setHeld] = useState<Held | null>(null);
  const relay = useRef<Relay | null>(null);

  useEffect(() => {
    const own = (relay.current = new Relay(client, everyMs, setHeld));
    return () => {
      own.close();
      // If the same queries come back, these results are old all the same.
      setHeld((last) => last && { ...last, key: "" });
    };
  }, [client, texts, everyMs]);
  useEffect(() => relay.current?.want({ key, queries }), [client, key, everyMs]);

  // Another client may be another user, who must not see the last one's rows.
  const results = held?.client === client ? held.results : {};
  const pending = held?.key !== key && { loading: true, connected: false };
  const entries = names.map((name) => [name, { ...(results[name] ?? NOTHING), ...pending }]);
  return Object.fromEntries(entries);
}

/** Hands over from one subscription to the next, as the values of the same queries change. It loads one at a time. */
class Relay {
  #wanted?: Wanted;
  #shown?: Followed;
  #loading?: Followed;

  constructor(
    readonly client: Client,
    readonly everyMs: number,
    readonly hold: (held: Held) => void,
  ) {}

  want(wanted: Wanted): void {
    this.#wanted = wanted;
    if (wanted.key === this.#shown?.key) {
      this.#loading?.leave.abort();
      this.#loading = undefined;
    } else {
      this.#loading ??= this.#start(wanted);
    }
  }

  close(): void {
    for (const followed of [this.#shown, this.#loading]) followed?.leave.abort();
  }

  #start({ key, queries }: Wanted): Followed {
    const own = { key, leave: new AbortController() };
    const show = (result: (name: string) => LiveResult) => {
      if (own.leave.signal.aborted) return;
      if (this.#loading === own) {
        this.#shown?.leave.abort();
        [this.#shown, this.#loading] = [own, undefined];
        this.want(this.#wanted!);
      }
      this.hold({ client: this.client, key, results: Object.fromEntries(Object.keys(queries).map((it) => [it, result(it)])) });
    };
    follow(this.client, queries, this.everyMs, own.leave.signal, show).catch((error) => show(() => ({ ...NOTHING, error, loading: false })));
    return own;
  }
}

async function follow(
  client: Client,
  queries: Wanted["queries"],
  everyMs: number,
  signal: AbortSignal,
  show: (result: (name: string) => LiveResult) => void,
): Promise<void> {
  let [shown, changes, contents] = ["", 0, new Map<string, Pick<LiveResult, "rows" | "error">>()];
  for await (const live of client.live([], { queries, everyMs, signal })) {
    const { connected, epoch, lagMs: lag_ms, sourceLagMs: source_lag_ms } = live;
    // Progress renders the component again only if a lag has changed by whole seconds, and then with the same arrays.
    const news = [live.changes, connected, Math.floor(lag_ms / 1000), Math.ceil(source_lag_ms / 1000)].join();
    if (news === shown) continue;
    if (changes !== live.changes) contents = new Map(Object.keys(queries).map((name) => [name, contentOf(live, name)]));
    [shown, changes] = [news, live.changes];
    show((name) => ({ ...contents.get(name)!, loading: !connected, connected, epoch, lag_ms, source_lag_ms }));
  }
}

function contentOf(live: Live, name: string): Pick<LiveResult, "rows" | "error"> {
  const error = live.errors.get(name);
  return error ? { rows: [], error: new FreshetError(error.code, error.message) } : { rows: live.rows(name), error: null };
}
