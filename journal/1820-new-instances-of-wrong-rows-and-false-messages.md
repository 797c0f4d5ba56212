# 1820: New instances of wrong rows, false messages and changed values

A reviewer who had not written the earlier fixes tried these with real processes. The scripts are not in the repository. They found four bugs, which have been fixed. That reviewer wrote those fixes, and nobody else has attacked them.

## Policies, mixed with everything else

Up to 20 readers polled, streamed, sent `SELECT`s or used PostgreSQL's `SUBSCRIBE`, and kept resuming on either of two gateways. They had tokens or JWTs with different claims, and read views, filtered views and six live queries.
Meanwhile six policies were created, altered and dropped. Views were replaced, swapped by renames, indexed and moved between pools, and their table was altered and truncated. Seven of the twelve runs also killed nodes of each role, or paused them.
What a reader held after each message was compared with a model.

| Runs of 45 s | Result |
| --- | --- |
| Four with narrow rows, and one with slow epochs | Nobody held a wrong row, or was ended. |
| Two in which the views went in and out of error | The same. A reader was shown an error only at epochs that had it, and no rows then. |
| Five with rows of 6 to 60 KB, on gateways of 256 MiB | Nobody held a wrong row. A `TRUNCATE` [ended a live query](1818-a-truncate-ended-a-live-query.md). In two runs, small queries were ended as too costly, which is the known issue `one_message_outgrows_full_gateway`. |

That is about 26,000 comparisons. Every reader came to the last epoch. A further trial dropped a table, an index or a slow view during a stuck epoch, under subscribers and waiting `SELECT`s, and found only that bug again.

## Values

| What was tried | Result |
| --- | --- |
| The Python client followed groups and bags of ten types, with values that are equal but spelled differently, or different but parsed alike. | Keys of the type `json` [merged](1816-json-keys-merged-in-clients.md). The others held. |
| 29 kinds of Python's values and 26 of JavaScript's were sent, each in a batch and as a parameter. | [Bytes, maps, sets and invalid dates](1819-typescript-stored-the-json-of-bytes.md) were changed, and so were [malformed strings](1817-a-malformed-parameter-was-stored.md). |

Three conversions were left as they are. As in `JSON.stringify`, the TypeScript client sends `-0` as `0`, and a function as nothing. The Python client sends a `Decimal` inside a document as a string.

## Attacks on recent fixes

| Fix | What was tried | Result |
| --- | --- | --- |
| [1810](1810-live-queries-passed-a-gateways-memory.md) to [1812](1812-live-queries-take-turns-for-a-large-epoch.md) | The order of their locks was read. The runs with wide rows exercised them. Their two tests with real processes ran nine times on crowded cores. Two of those runs had one core, and four had 32 threads. | No deadlock was found. All runs passed, and the gateway peaked at 311 MiB or less, where the test allows 392. |
| [1813](1813-a-resent-create-waited-for-ever.md) | A `CREATE` was sent again while its pool's worker was paused. Then the view was dropped, or the worker and the leader were restarted. | Both statements ended within 10 s. |
| [1814](1814-a-file-was-written-over-during-a-load.md) | It was only read. | No flaw was found beyond the limit that its page names. |
| [1815](1815-a-test-of-turns-that-passed-without-its-fix.md) | The changed test was read, and ran eight times on crowded cores. | It has the same assertions, under twice the statements. Its loop ends unless trivial requests take over half a second each for minutes. All runs passed. |
| [1830](1830-a-backfill-reads-only-what-a-view-needs.md) | It was only read. | A step is trimmed by the same stops and the same choice of nodes as the circuit is compiled from. Stops change only with a generation, which discards trimmed steps and pending trims. |
| [1831](1831-a-ballast-and-a-reserve-of-inodes.md) | Seven nodes shared a store with a ballast. It was backed up, copied and restored. The disk was filled and all were restarted. The ballast was deleted, and then the whole store. | No backup or copy had the ballast's blocks. The restores were right, a `DROP` worked on the full disk, the ballast came back, and the emptied store became a new cluster's. |
