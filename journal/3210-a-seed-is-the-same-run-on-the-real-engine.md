# A seed is the same run on the real engine too

The simulator's test of forks passed on one machine and failed on another, at the same commit, and we did not have its message. Ten runs of its seed 4 at 66b202cc, on a crowded machine, gave three different logs.

## What differed from run to run

| Source | What it reached | Now |
| --- | --- | --- |
| The engine timed its operators by the real clock. | The size of epochs, and moves for skew. | In a simulation each reading adds 10 µs, or 2 ms in a quarter of the seeds. |
| Tokio's watch channel puts each waiter on one of eight lists at random. | The order in which a gateway's futures wake, in every kind of run. | `uplink/src/watch.rs` wakes them in order. |
| A selection knew a dictionary by its address, which the allocator may reuse. | When a dictionary is evaluated. | It holds a weak pointer. |

We found all three by reading, and mended them together, so we do not know what each contributed. Tokio's generator can be seeded only under `tokio_unstable`, which every build would have needed. The ordered channel has one lock in place of eight, and its cost was not measured.
We had suspected the order of hash maps, but found none that reaches a message.

A run now has two digests: of the timing of its messages, and of the bytes of its messages and stored objects. `--traces` prints them, and so do the tests with `--nocapture`. Three tests replay every kind of run and compare the timing. Two runs of 21 of the tests, beside different loads, had the same two digests for all 374 seeds. All of that was on one machine.

**Any change to the cluster's code may still send a seed down another path.** A seed that then fails does so on every run. Adding a multiple of 10^12 to a seed keeps its scenario and changes its delays.

## The failures

- **Seed 7 of that very test** failed after other changes, with "no view may be stopped". A view had moved to a new team, and its former team had marked it as dropped. The client could not read the newest catalog, and by the one before, `Catalog::stopped_in` took the view for stopped. Gateways use that function too. It now ignores that mark on a view that is leaving. No row was wrong. This is the likeliest cause of the first failure, but 72 variations of the test's seeds had not shown it.
- **`1000007005 --forks --sinks`** spent over 100 s in one merge. The copy's steps were sized by time alone, and shrank to eight vnodes a worker because the team's epochs were slow for another reason. A step now has at least 2 MiB of the lender's state for each worker. We did not take the alternative, of leaving the wait for earlier epochs out of a step's time, since a team near its capacity would then stay behind. `RESUME` of a stopped view is as slow as before there, since its size is unknown.
- **`1000002020 --forks`** had a wrong check. It demanded the merge of a fork whose load dipped below a quarter for under 2 s at a time, while the manual promises one after 5 s. The check now goes by those 5 s. Somebody else should check that change.
- **`freshet-fuzz stops --seed 81400029`** did not hang. It stopped up to 252 views one by one, and each stop replayed all epochs since the checkpoint. After eight single stops the rest now go together, and the seed passes in 110 s.

## The client's pause

[3050](3050-a-review-of-twins-and-recovery.md) let the simulator's client pause after the faults while a pool without backpressure was behind. That also eased `--changes` and `--stops`, which had no pause in the first release. The pause is now only for runs with teams and tiny steps, which that release did not have.

## The fuzzer's tests

PostgreSQL's timeout of 2 s also held for the oracle's writes, where it would have failed a test on a stalled machine. We first took it away, and one query of `times` then ran for minutes. Tests now have 20 s, and decoders are judged by CPU time. Two short runs of each kind of query gave the same tallies.

The tally now counts each pass of the optimizer that changed a query, and each operator in a plan. All passes that rewrite were chosen, and all operators that new plans can have. The star join of format 2 was not.
