// What the console knows of the cluster. The status is polled; larger things are fetched when it says that they changed.

import { json, sleep } from "./api.js";

const POLL_PAUSE_MS = 300;
/** The status never waits for the cluster, so a longer silence is a lost gateway. */
const ANSWER_WAIT_MS = 2500;
export const HISTORY_MS = 120_000;
/** Rows are counted in steps, which a rate over less time would show as noise. */
const RATE_WINDOW_MS = 3000;

export const cluster = {
  status: null,
  /** When the status came. */
  heardAt: null,
  /** Why the last attempt to get it failed, if it did. */
  error: null,
  catalog: { tables: [], views: [] },
  /** A worker's name for each vnode. */
  owners: [],
  /** By a view's id, the cores that it uses. It has only the costliest, in descending order. */
  costs: new Map(),
  /** Null, unless this is `freshet demo`. */
  demo: undefined,
  /** `{ at, lag, rows, rate }`, oldest first. */
  samples: [],
  /** The rebalances that were seen to happen, each with `at`. */
  marks: [],
};

/** Those of all pools, oldest first. */
export const rebalancesOf = (status) => [status, ...status.pools].flatMap((it) => it.rebalances).sort((a, b) => a.epoch - b.epoch);

const get = (path) => json(path, { signal: AbortSignal.timeout(ANSWER_WAIT_MS) });

export async function watchCluster(changed) {
  const catalog = follower("v1/catalog", (reply) => (cluster.catalog = reply));
  const placement = follower("v1/placement", (reply) => (cluster.owners = reply.owners));
  // After an outage, the same version may be that of another cluster.
  for (let outages = 0; ;) {
    try {
      const status = await get("v1/status");
      if (cluster.demo !== null) cluster.demo = await get("v1/demo");
      record(status, Date.now());
      catalog(`${outages} ${status.catalog_version}`);
      placement(JSON.stringify([status.state, status.rebalances.at(-1), status.workers.map(({ vnodes }) => vnodes)]));
    } catch (error) {
      cluster.error = error;
      outages++;
    }
    changed();
    await sleep(POLL_PAUSE_MS);
  }
}

/** Gives a function that fetches `path` in the background, unless it has already done so for that version. */
function follower(path, take) {
  let [have, busy] = [undefined, false];
  return async (version) => {
    if (busy || version === have) return;
    busy = true;
    try {
      take(await json(path, { signal: AbortSignal.timeout(10 * ANSWER_WAIT_MS) }));
      have = version;
    } catch {
      await sleep(ANSWER_WAIT_MS);
    }
    busy = false;
  };
}

function record(status, at) {
  const name = ({ epoch, cause, worker }) => `${epoch} ${cause} ${worker}`;
  const known = new Set(rebalancesOf(cluster.status ?? status).map(name));
  const news = rebalancesOf(status).filter((rebalance) => !known.has(name(rebalance)));
  const rows = status.ingested_rows;
  const before = cluster.samples.findLast((sample) => sample.at <= at - RATE_WINDOW_MS);
  const rate = before && before.rows > 0 ? Math.max(0, ((rows - before.rows) * 1000) / (at - before.at)) : null;
  const recent = (item) => item.at > at - HISTORY_MS;
  cluster.marks = [...cluster.marks, ...news.map((rebalance) => ({ ...rebalance, at }))].filter(recent);
  cluster.samples = [...cluster.samples, { at, lag: status.lag_ms, rows, rate }].filter(recent);
  Object.assign(cluster, { status, heardAt: at, error: null, costs: new Map(status.view_costs) });
}
