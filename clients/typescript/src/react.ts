/** React hooks for live queries. */

import { useEffect, useState } from "react";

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

/** Follows a query for as long as the component is shown. It starts again when the SQL or a value changes. */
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
  const key = JSON.stringify(names.map((name) => [name, encode(queries[name])]));
  const [held, setHeld] = useState<Held | null>(null);

  useEffect(() => {
    const leave = new AbortController();
    const show = (result: (name: Name) => LiveResult) => {
      if (!leave.signal.aborted) setHeld({ client, key, results: Object.fromEntries(names.map((it) => [it, result(it)])) });
    };
    follow(client, queries, everyMs, leave.signal, show).catch((error) => show(() => ({ ...NOTHING, error, loading: false })));
    return () => {
      leave.abort();
      // If the same queries come back, these results are old all the same.
      setHeld((last) => last && { ...last, key: "" });
    };
  }, [client, key, everyMs]);

  // Another client may be another user, who must not see the last one's rows.
  const results = held?.client === client ? held.results : {};
  const pending = held?.key !== key && { loading: true, connected: false };
  const entries = names.map((name) => [name, { ...(results[name] ?? NOTHING), ...pending }]);
  return Object.fromEntries(entries);
}

async function follow<Name extends string>(
  client: Client,
  queries: Record<Name, string | Query>,
  everyMs: number,
  signal: AbortSignal,
  show: (result: (name: Name) => LiveResult) => void,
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
