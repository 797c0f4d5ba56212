# The journal

Each page records one design decision: the problem, the options that were tried with their numbers, the choice, and what we
guessed wrongly. A page says what was true when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is now.
Pages on one subject have neighbouring numbers, so the numbers have gaps.
Older pages use some names of Freshet's own for standard terms, such as *build* for backfill and *level* for stage. [The table in ARCHITECTURE.md](../ARCHITECTURE.md#words-in-the-code) translates them.

- [0001](0001-epochs.md) An epoch is decided before it is computed
- [0002](0002-generations.md) One mechanism for moves and crashes
- [0003](0003-recovery.md) Recovery steps back and replays; warm copies cost more than they save
- [0004](0004-baseline.md) The baseline is 466aec1
- [0005](0005-faults-on-real-machines.md) Faults on real machines
- [0006](0006-finding-the-one-who-holds-all-up.md) Finding the one who holds everybody up
- [0007](0007-the-window.md) The admission window, and why 64 workers are not 16 times 4
- [0008](0008-counts-have-64-bits.md) Counts have 64 bits
- [0010](0010-placement.md) Straws choose, D'Hondt quotas balance
- [0011](0011-exchange.md) The exchange has a reserve for each level, loans for bursts, and a grid
- [0012](0012-simulator.md) The simulator runs the shipped futures, and times them too
- [0013](0013-hubs.md) A large cluster's levels go through hubs
- [0030](0030-row-codec.md) Rows are short bytes that sort
- [0031](0031-slices.md) A slice is narrowed, not compressed
- [0032](0032-levels.md) One payload a level, and nothing for an idle node
- [0033](0033-results-and-failures.md) Recent changes and failures are state like any other
- [0034](0034-cost-of-the-standard-mix.md) Where the standard mix spends its CPU
- [0040](0040-one-journal.md) State is bytes in tables that journal every change
- [0041](0041-bags.md) The facts of a lookup are filed only as fast as they are read
- [0042](0042-expiry.md) Expired rows go without a trace
- [0043](0043-hot-keys.md) A join spreads a hot key without another shuffle
- [0044](0044-moving-bounds.md) A moving bound costs the rows that cross it
- [0045](0045-top-n.md) A top-N keeps as little order as it can
- [0046](0046-windows.md) A window recomputes a stretch, and resumes from marks
- [0050](0050-sharing-by-contents.md) State is named by its contents, and every CREATE plans all views again
- [0051](0051-one-pass-for-all-views.md) One pass over a table for all its views
- [0052](0052-lookups.md) Joins to keyed tables are lookups
- [0053](0053-aggregates.md) Exact sums, lazy minimums, and leaders that are not kept twice
- [0060](0060-binder.md) DataFusion's parser, and a binder of our own
- [0061](0061-subqueries.md) Subqueries become joins that cost what changes
- [0062](0062-postgresql-protocol.md) PostgreSQL's protocol: a library's messages, our own conversation
- [0070](0070-scalar-expressions.md) Our own scalar functions, with errors that belong to rows
- [0071](0071-reading-ndjson.md) Scan NDJSON by predicting each row's keys
- [0072](0072-fuzzing.md) Fuzzing against PostgreSQL, and against damage
- [0073](0073-kafka.md) Any gateway may read a partition; the log decides
- [0080](0080-pacing-a-crowd.md) A crowd's messages are paced by what they cost
- [0081](0081-snapshots.md) A snapshot is a shared base and the change since
- [0082](0082-fair-overload.md) Fairness has to hold in every queue
- [0083](0083-tokens.md) Tokens live in the catalog
- [0090](0090-cheap-subscribers.md) The benchmark's subscribers are bare sockets
- [0091](0091-checking-the-answers.md) A hand-written fold checks the benchmark, and DataFusion checks the fold
- [0092](0092-producers-in-flight.md) The benchmark's producers keep several batches in flight
- [0100](0100-console.md) The console: plain files, and what it costs a browser
- [0110](0110-leagues.md) Rankings of the same groups are one aggregate
- [0111](0111-packed-pages.md) A heap's pages are packed by their sender
- [0112](0112-cost-of-the-bi-mix.md) What the BI mix costs, and why it still misses its aim
- [0120](0120-checkpoints-by-the-changes.md) A checkpoint costs what changed; short chains come from copying
- [0121](0121-restores.md) Where a recovery's time goes
- [0122](0122-memory.md) The memory that is not state
- [0130](0130-topics-and-secrets.md) The log holds a topic's id, and the gateways hold its passwords
- [0131](0131-a-cut-off-gateway.md) A gateway asks a worker that it can't reach through another
- [0132](0132-what-is-waited-for.md) Four things that everybody waited for
- [0140](0140-a-line-instead-of-waves.md) A crowd stands in one line, and is called at a steady rate
- [0141](0141-a-gateway-dies.md) A dead gateway's subscribers come back at random
- [0142](0142-what-an-answer-costs.md) An answer costs by what changed
- [0150](0150-workloads-by-hand.md) Workloads written by hand find what random queries can't
- [0151](0151-cliffs.md) Queries whose cost followed their state
- [0152](0152-families.md) Families that did not share their joins
- [0160](0160-an-audit-that-always-answers.md) An audit that always answers, and faults below the process
- [0170](0170-star-joins.md) A delta join serves all lookups and sliding windows of a table
- [0171](0171-deferred-lookups.md) Lookups are deferred by statistics, and replans wait for spare time
- [0172](0172-replans-that-pay.md) A replan waits until replays have cost as much as it does
- [0173](0173-a-flat-profile.md) What is left of Courier's cost is spread thin
- [0200](0200-right-or-refused.md) Read what PostgreSQL reads, and refuse the rest at CREATE
- [0201](0201-json-and-arrays-as-bytes.md) JSON and arrays are bytes that sort as their values do
- [0202](0202-the-system-catalog.md) The system catalog is constants in a plan
- [0210](0210-counts-are-checked.md) Counts are checked
- [0211](0211-a-view-in-error-heals.md) A view in error heals
- [0212](0212-replacing-takes-two-versions.md) Replacing a view takes two versions of the catalog
- [0213](0213-columns-keep-their-positions.md) Columns keep their positions
- [0214](0214-changes-among-1200-views.md) Changes among 1,200 views
- [0220](0220-a-way-past-every-epoch.md) There is always a way past an epoch
- [0221](0221-busy-is-not-dead.md) A busy worker is not dead, and survivors have limits
- [0222](0222-simulated-runaways.md) Runaways in the simulator
- [0223](0223-a-swap-file-for-large-epochs.md) A swap file for very large epochs
- [0224](0224-credit-for-rows-that-are-read.md) Credit for the rows that an epoch reads
- [0225](0225-new-attacks-on-the-limits.md) New attacks on the limits
- [0230](0230-statements-that-can-be-stopped.md) Statements that can be stopped
- [0231](0231-a-gateways-memory.md) Who pays when a gateway is short of memory
- [0232](0232-live-queries.md) Where a live query runs
- [0233](0233-indexes-and-lookups.md) An index is a view, and a lookup is not planned
- [0234](0234-large-epochs-in-a-gateway.md) One epoch that is larger than a gateway
- [0235](0235-resuming-across-an-error.md) Resuming a live query across an error of its view
- [0236](0236-lookups-on-a-second-thread.md) Lookups on a second thread
- [0240](0240-a-copy-of-a-store.md) A store knows where it is
- [0241](0241-pools.md) Pools follow one log
- [0242](0242-backups.md) A backup is a store whose log is one snapshot
- [0243](0243-one-format-number.md) One format number for all that is stored and sent
- [0244](0244-pools-on-separate-machines.md) Pools on separate machines
- [0245](0245-a-checksum-for-each-object.md) Every object ends with a checksum of all of it
- [0246](0246-golden-stores.md) Golden stores, and a transcript of the workers' records
- [0247](0247-moves-in-the-simulator.md) What the simulator found in moves and replacements
- [0248](0248-changes-upgrades-and-backups-under-faults.md) Changes through crashes, an upgrade and backups, measured
- [0250](0250-sorted-runs.md) State beyond memory is sorted runs under the tables, written by checkpoints
- [0251](0251-what-spilling-holds-in-memory.md) A worker that spills is bounded by its unsaved changes
- [0252](0252-a-log-of-fingerprints-and-swap.md) Sorted runs stay, although a log of fingerprints is cheaper for wide rows
- [0253](0253-misses-without-the-page-cache.md) What a miss costs without the page cache
- [0254](0254-faults-with-spilled-state.md) Faults and restarts with spilled state
- [0255](0255-what-checkpoints-cost.md) Checkpoints cost by their bytes, and a faster compressor does not help
- [0256](0256-an-hour-of-courier-on-disk.md) An hour of Courier on disk stays right and level, but not fresh
- [0260](0260-a-benchmark-for-any-workload.md) A benchmark for any workload
- [0261](0261-critical-paths.md) Slow epochs explain themselves
- [0262](0262-epochs-that-lengthen.md) Epochs lengthen when that is seen to pay
- [0263](0263-placement-by-load.md) Placement follows load, and 64 workers are still not 16 times 4
- [0270](0270-following-postgresql.md) A transaction of PostgreSQL is one batch, and a copy mends whatever the stream can't say
- [0271](0271-policies-apart-from-plans.md) A policy is applied where rows are read, and never enters the reader's plan
- [0300](0300-top-n-pruning-and-distinct-blocks.md) One pruning bound for each thread, DISTINCT in blocks, and sums as vectors
- [0310](0310-lookups-before-other-joins.md) Lookups that drop rows go before other joins
- [0311](0311-spellings-of-a-window.md) More spellings of a sliding window, and what a window costs
- [0320](0320-which-worker-joins-a-fact.md) Small batches of facts are pooled, and large replays are dealt round
- [0321](0321-what-a-stage-waits-for.md) What a stage waits for on 300 workers
- [0322](0322-backfills-and-moves-on-300-workers.md) Rules for small clusters that did harm on 300 workers
- [0323](0323-the-full-run-of-courier.md) The full run of Courier, and why it misses 2M events a second
- [0400](0400-earlier-benchmarks.md) Earlier benchmarks on one machine
- [0401](0401-earlier-runs-on-many-machines.md) Earlier runs on many machines
- [0402](0402-what-the-audit-found.md) What the audit found, and what it missed
