# Several requests may be pending

**The problem.** The catalog held one pending replacement, and every other replacement or `ALTER` waited for it. A stalled pool thus held up DDL in all pools ([2162](2162-four-known-issues-that-stay-open.md)). Forks made that worse: a replacement that spins is no longer stopped after a few seconds, and even the `ALTER POOL` that lowers `max_lag` waited for it.

**The decision.** The catalog has a list of pending requests. The second step of a request already skipped the ids that others had taken meanwhile, so only a rule for conflicts was missing. A request waits if

- it changes something that a pending one names, reads or changes;
- it names something that a pending one changes, or is staged itself and reads such a thing;
- it reads a table that a pending one is widening;
- one of the two is a transaction that is staged, and the other changes a table; or
- a rehearsal of the two on a copy of the catalog fails, in either order.

The rule looks at pairs. If three requests should fail only together, the second step's own check gives the last one up, with a reason, and the old views remain.

The gateways' watch for orphaned requests waited for the one request to be built. It now polls all of them, since a stalled one would hide the rest.

**Open questions.** A request that fails beside a pending one still waits, since it may need what that one makes. Splits and merges of teams, and new indexes for policies, still wait until no request is pending anywhere.
