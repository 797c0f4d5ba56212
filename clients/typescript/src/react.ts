/** React hooks for live queries. */

import { useEffect, useState } from "react";

import { type Client, FreshetError, Live, type Query, type Row, encode } from "./freshet.js";

export type LiveResult = {
  /** In no particular order. While other queries are loading, those of the last ones, so that a grid does not flicker. */
  rows: Row[];
  /** The query fails on the present data and will heal, or else it was refused or ended. */
  error: FreshetError | null;
  /** Nothing has come for these very queries yet. */
  loading: boolean;
  epoch: number | null;
};

type Held = { client: Client; key: string; results: Record<string, Omit<LiveResult, "loading">> };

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
    const show = (result: (name: Name) => Omit<LiveResult, "loading">) => {
      if (!leave.signal.aborted) setHeld({ client, key, results: Object.fromEntries(names.map((it) => [it, result(it)])) });
    };
    follow(client, queries, everyMs, leave.signal, show).catch((error) => show(() => ({ rows: [], error, epoch: null })));
    return () => leave.abort();
  }, [client, key, everyMs]);

  // Another client may be another user, who must not see the last one's rows.
  const results = held?.client === client ? held.results : {};
  const loading = held?.client !== client || held.key !== key;
  const entries = names.map((name) => [name, { ...(results[name] ?? { rows: [], error: null, epoch: null }), loading }]);
  return Object.fromEntries(entries);
}

async function follow<Name extends string>(
  client: Client,
  queries: Record<Name, string | Query>,
  everyMs: number,
  signal: AbortSignal,
  show: (result: (name: Name) => Omit<LiveResult, "loading">) => void,
): Promise<void> {
  const live = new Live();
  for await (const message of client.subscribe([], { queries, everyMs, signal })) {
    live.apply(message);
    if (message.type === "progress") continue;
    show((name) => {
      const error = live.errors.get(name);
      if (error) return { rows: [], error: new FreshetError(error.code, error.message), epoch: live.epoch };
      return { rows: live.rows(name), error: null, epoch: live.epoch };
    });
  }
}
