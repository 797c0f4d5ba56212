# 2742: A CREATE is cheaper, and still passes over all views

## The problem

The goal was 0.3 s for a `CREATE` beside 10,000 views, and a minute for Courier's 1,200 one after another. **Both were missed.** The figures are from single runs on a busy machine, in a quick build.

A profile of one `CREATE` beside Courier's views, with two workers, had no large part. The gateway normalized all views several times, until no rewrite was crowded. It copied the catalog three times, and fused two graphs.
Each worker decoded the catalog twice and compiled two circuits, one for the backfill and one for afterwards.

## What was done

- A graph remembers which rewrites are crowded, so the views are normalized once. A `DROP` forgets that.
- Plans and nodes are shared between copies of a catalog, and a worker decodes it once.
- A worker keeps each filter and pre-aggregation whose task and readers are unchanged.
- A kernel's shape is worked out once for a circuit.

They were measured only together. Beside 1,200 views, with kernels, the gateway's CPU time for a `CREATE` fell from 0.48 s to 0.32 s, and each worker's from 0.41 s to 0.23 s.
Beside 10,000 small aggregates of one table, a `CREATE` took 0.86 s, against 0.96 s at 65a05881.
All 1,200 took 369 s, while a second such run shared the three cores. At ee39a249 they took ten minutes, on another busy day.

## Open questions

The whole catalog is still planned, stored and sent. Of what is left, drafting all views is 12%, splitting and fusing the graphs 11%, decoding 8%, and compiling and dropping circuits 33%. No one of them would be enough, so all four must become incremental:

1. Draft only the new view, and move its edges to running stores as `kernel/coverage.rs` does. Plan all views only when that leaves a join or a store missing.
2. Give fused nodes lasting ids, so that a graph changes by a few nodes, and a backfill's graph is a difference too.
3. Store a version as that difference, with a whole catalog now and then. The collector, backups and kept checkpoints must then follow the chain.
4. Let a circuit add and remove vertices in place.
