// Says in a sentence why results are late, from the likeliest cause to the least.

import { duration, some } from "./format.js";

/** What Freshet promises. */
export const LAG_MS_MAX = 2000;

export const STAGES = [
  { field: "admission_ms", name: "Waiting for an epoch", cause: "Batches wait to be admitted" },
  { field: "log_ms", name: "Writing the log", cause: "The store is slow to write the log" },
  { field: "compute_ms", name: "Computing", cause: "The workers are slow to finish epochs" },
];

const TONES = {
  good: ["healthy", "active", "join", "recovered"],
  bad: ["recovering", "unavailable", "disconnected", "down", "crash"],
};

/** Of a cluster's state, a worker's, or the cause of a rebalance. */
export const toneOf = (word) => Object.keys(TONES).find((tone) => TONES[tone].includes(word)) ?? "warn";

/** From the best to the worst. */
const STATES = ["healthy", "degraded", "overloaded", "rebalancing", "recovering", "starting", "unavailable"];
const worstOf = (parts) => parts.reduce((worst, it) => (STATES.indexOf(it.state) > STATES.indexOf(worst.state) ? it : worst));

/** The status's own state is only that of the default pool. */
export const worstState = (status) => worstOf([status, ...status.pools]).state;

/** If so, what the status says of workers and teams is the last that was heard. */
export const lacksCoordinator = (status) => status.problems.includes(`gateway ${status.gateway} hears from no coordinator`);

export const isBehind = (status) => status.lag_ms > LAG_MS_MAX;

/** A source that has never been read to its end counts its lag from 1970. */
export const sourceLag = (ms) => (ms > 1e12 ? "still loading" : `${duration(ms)} behind`);

/** Null if nothing is amiss. */
export function diagnose(status) {
  const those = (state) => status.workers.filter((it) => it.state === state && it.vnodes > 0).map((it) => it.name);
  const [down, slow] = [those("down"), those("slow")];
  const living = status.workers.filter((it) => it.state !== "down");
  const dead = status.pools.map(({ name }) => name).filter((name) => !living.some((it) => it.pool === name));
  if (status.state === "starting") return "The cluster is starting. It needs a coordinator and a worker.";
  if (lacksCoordinator(status)) return "This gateway hears from no coordinator.";
  if (dead.length > 0) return `No worker is running in the pool ${some(dead)}.`;
  if (status.state === "unavailable") return status.bottleneck ?? status.problems.at(-1) ?? "No worker can compute.";
  if (down.length > 0) return `Lost ${some(down)}. The others take over from the last checkpoint.`;
  if (status.state === "recovering") return "The workers are replaying what came after the last checkpoint.";
  if (status.bottleneck) return `Ingestion is held back by ${status.bottleneck}.`;
  if (slow.length > 0) return `Everybody waits for ${some(slow)}, whose vnodes are being moved away.`;
  const [late] = status.sources.toSorted((a, b) => b.source_lag_ms - a.source_lag_ms);
  const clocks = status.problems.find((problem) => problem.includes("set-time"));
  if (status.state === "degraded" && clocks) return clocks;
  if (status.state === "degraded" && late) return `The source of ${late.table} is ${sourceLag(late.source_lag_ms)}.`;
  if (!isBehind(status)) return troubleApart(status);

  const [worst] = STAGES.toSorted((a, b) => status.timings[b.field] - status.timings[a.field]);
  const took = status.timings[worst.field];
  if (took > status.lag_ms / 3) return `${worst.cause}: ${duration(took)}.`;
  if (status.sealed_epoch - status.computed_epoch > 1)
    return "The workers have not finished the epochs that are sealed.";
  if (status.computed_epoch > status.visible_epoch) return `Gateway ${status.gateway} has yet to collect the results.`;
  return "No new epoch is being sealed, or this gateway's clock is ahead of the coordinator's.";
}

/** In a pool or a fork, whose lag is not that of the status. */
function troubleApart({ pools, forks }) {
  const [worst, late] = [worstOf(pools), pools.find(isBehind)];
  if (worst.state !== "healthy") return `The pool ${worst.name} is ${worst.state}.`;
  if (late) return `The pool ${late.name} is ${duration(late.lag_ms)} behind.`;
  const fork = forks.find(isBehind);
  return fork ? `Costly views run apart, and are ${duration(fork.lag_ms)} behind: ${some(fork.views)}.` : null;
}
