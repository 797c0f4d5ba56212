# The journal

Each page records one design decision: the problem, the options that were tried with their numbers, the choice, and what we
guessed wrongly. A page says what was true when it was written. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is now.
Pages on one subject have neighbouring numbers, so the numbers have gaps.
Older pages use some names of Freshet's own for standard terms, such as *build* for backfill and *level* for stage. A *guest* is a preloaded vnode, and an *heir* a successor. [The table in ARCHITECTURE.md](../ARCHITECTURE.md#words-in-the-code) and [3313](3313-a-manual-of-the-present.md#names-in-older-pages) have the others.

## The designs that matter most

**Epochs, placement and the exchange**

- [0001](0001-epochs.md) An epoch is decided before it is computed
- [0002](0002-generations.md) One mechanism for moves and crashes
- [0010](0010-placement.md) Straws choose, D'Hondt quotas balance
- [0011](0011-exchange.md) The exchange has a reserve for each level, loans for bursts, and a grid
- [0007](0007-the-window.md) The admission window, and why 64 workers are not 16 times 4
- [5220](5220-the-interval-with-the-least-lag.md) The epochs' interval is the one with the least lag
- [5200](5200-any-thread-takes-any-task.md) Any thread takes any task
- [5420](5420-cheaper-barriers-and-not-fewer.md) Cheaper barriers, and not fewer
- [5240](5240-one-planner-places-the-work.md) One planner places the work
- [5500](5500-narrow-teams-and-few-moves.md) Narrow teams, and few moves

**State and recovery**

- [0040](0040-one-journal.md) State is bytes in tables that journal every change
- [0120](0120-checkpoints-by-the-changes.md) A checkpoint costs what changed; short chains come from copying
- [0250](0250-sorted-runs.md) State beyond memory is sorted runs under the tables, written by checkpoints
- [5261](5261-successors-keep-copies.md) Successors keep copies, packed as far as they can unpack them in time
- [5262](5262-relays-in-place-of-frequent-checkpoints.md) Relays in place of frequent checkpoints
- [3040](3040-twins.md) Twins: twin A is the team, and twin B is disposable
- [0242](0242-backups.md) A backup is a store whose log is one snapshot
- [0243](0243-one-format-number.md) One format number for all that is stored and sent

**Operators and plans**

- [0050](0050-sharing-by-contents.md) State is named by its contents, and every CREATE plans all views again
- [0045](0045-top-n.md) A top-N keeps as little order as it can
- [0044](0044-moving-bounds.md) A moving bound costs the rows that cross it
- [2700](2700-a-kernel-of-self-contained-shards.md) A kernel of self-contained shards
- [5280](5280-a-replay-is-a-scan-and-cells-are-gone.md) A replay is a scan, and cells are gone
- [2760](2760-teams.md) Teams are made by moves, from checkpoints
- [3060](3060-a-costly-view-is-forked-off.md) A costly view is forked off
- [0211](0211-a-view-in-error-heals.md) A view in error heals

**Clients, sources and sinks**

- [0081](0081-snapshots.md) A snapshot is a shared base and the change since
- [0080](0080-pacing-a-crowd.md) A crowd's messages are paced by what they cost
- [0232](0232-live-queries.md) Where a live query runs
- [0271](0271-policies-apart-from-plans.md) A policy is applied where rows are read, and never enters the reader's plan
- [2530](2530-a-transaction-is-one-batch.md) A transaction is one batch, and its DDL waits for the commit
- [5021](5021-a-replay-proves-itself.md) A replay proves itself by a running hash
- [0270](0270-following-postgresql.md) A transaction of PostgreSQL is one batch, and a copy mends whatever the stream can't say
- [2840](2840-a-sinks-backlog-is-state.md) A sink's backlog is ordinary state, and only checkpointed epochs are sent
- [5080](5080-a-fork-replays-what-a-sink-is-owed.md) A fork replays what a sink is owed

**Checks and measurements**

- [0012](0012-simulator.md) The simulator runs the shipped futures, and times them too
- [0072](0072-fuzzing.md) Fuzzing against PostgreSQL, and against damage
- [5120](5120-guards-before-the-engine-changes.md) Six guards, before the engine changes
- [5391](5391-which-guesses-bind-on-300-cores.md) Which of the guesses bind on 300 cores
- [5393](5393-narrow-teams-on-300-cores.md) Narrow teams on 300 cores

## Early designs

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

## Bugs and later designs

Each of these pages is about one bug: how it showed, its cause, its fix, its test and what the fix cost. The names in them are those of [the cases](../audit/cases).

- [0500](0500-the-search-for-a-runaway-ran-away.md) The search for a runaway ran away
- [0501](0501-a-view-answers-for-its-own-pairs.md) A view answers only for its own pairs of a shared join
- [0502](0502-readers-hid-a-runaway.md) A runaway's readers hid it
- [0503](0503-a-stop-begins-with-the-stuck-catalog.md) A stop begins with the catalog of the stuck epoch
- [0504](0504-a-hot-key-is-no-slow-worker.md) A hot key is no slow worker
- [0505](0505-how-long-the-others-wait.md) How long the other views wait for a costly one
- [0506](0506-a-flood-into-a-costly-view.md) A flood into a costly view
- [0520](0520-the-swap-file-is-gone.md) The swap file is gone
- [0521](0521-a-stop-needs-proof.md) A view that can't be built again is stopped only on proof
- [0522](0522-epochs-are-sized-in-bytes.md) Epochs, backfill steps and feeds are sized in bytes
- [0523](0523-a-shortage-is-not-the-views-fault.md) A shortage that the cluster has caused stops no view
- [0524](0524-a-full-disk-is-compacted.md) A full disk is compacted at once
- [0525](0525-a-failing-disk.md) A worker with a failing disk is relieved
- [0540](0540-a-shifted-timestamp-can-fail.md) A shifted timestamp can fail
- [0541](0541-a-graph-that-reads-a-dropped-table.md) A graph that reads a dropped table
- [0542](0542-late-rows-keep-their-arrival-time.md) Late rows keep their arrival time
- [0543](0543-errors-follow-a-new-plan.md) A view's errors follow its plan
- [0544](0544-an-error-without-a-value.md) An error without a value
- [0545](0545-the-decade-of-the-year-one.md) The decade of the year 1
- [0546](0546-copies-break-ties-alike.md) Copies of a subquery break ties alike
- [0547](0547-a-group-shows-one-of-its-values.md) A group shows one of its own values
- [0548](0548-the-median-of-intervals.md) The median of intervals
- [0549](0549-an-exact-covariance.md) An exact covariance
- [0550](0550-a-timestamp-beside-a-timestamptz.md) A timestamp beside a timestamptz
- [0551](0551-collecting-aggregates-in-step.md) Collecting aggregates stay in step
- [0552](0552-windows-over-equal-rows.md) Windows over equal rows
- [0553](0553-range-frames-near-the-ends.md) RANGE frames near the ends of a type
- [0554](0554-the-order-of-yielded-rows.md) The order of an array, a series or a sorted subquery
- [0555](0555-guards-around-subqueries.md) Guards around a comparison with a subquery
- [0556](0556-three-bugs-fixed-in-passing.md) Three bugs that were fixed without a page
- [0580](0580-a-refused-request-is-no-longer-pending.md) A staged request is answered from its recorded outcome
- [0581](0581-a-swap-does-what-was-staged.md) A swap does exactly what was staged, or nothing
- [0582](0582-a-failed-move-changes-nothing.md) A move that fails changes nothing
- [0583](0583-resume-by-id.md) RESUME decides by id, and rebuilds nothing that would lose rows unasked
- [0584](0584-stops-by-pool.md) What is stopped is judged for each pool, with all that a view reads
- [0585](0585-former-names.md) A former name lasts until a materialized view takes it
- [0586](0586-a-dead-pool-holds-up-no-ddl.md) A dead pool holds up DDL only until its max_lag
- [0587](0587-downtime-is-not-lag.md) Downtime does not count against max_lag
- [0588](0588-drop-passes-damage.md) DROP gets a backfill past a damaged batch
- [0589](0589-a-view-returns-after-its-stop-is-lifted.md) A view returns to a pool only after its old stop is lifted
- [0590](0590-no-delta-across-a-table-stop.md) No delta leads across the stop of a table
- [0591](0591-a-pool-without-backpressure-refuses-no-batch.md) A pool without backpressure does not stop a table's producers
- [0592](0592-a-reader-keeps-the-meaning-of-its-names.md) A replacement does not change what a reader's names mean
- [0600](0600-statements-undid-each-other.md) Statements undid each other
- [0601](0601-a-resent-batch-freed-its-seq.md) A resent batch freed its seq
- [0602](0602-a-refusal-for-what-had-happened.md) A refusal for what had happened
- [0603](0603-conflict-clauses-were-not-obeyed.md) Conflict clauses were not obeyed
- [0604](0604-repeatable-read-was-not.md) REPEATABLE READ was not repeatable
- [0605](0605-parameters-took-the-wrong-type.md) Parameters took the wrong type
- [0606](0606-settings-were-not-obeyed.md) Settings were not obeyed
- [0607](0607-clients-altered-values.md) The clients altered values
- [0608](0608-producer-names-filled-the-coordinator.md) Producer names filled the coordinator
- [0609](0609-one-client-held-up-a-gateway.md) One client held up a whole gateway
- [0620](0620-a-page-of-history-begins-where-the-last-ended.md) A page of history begins where the last one ended
- [0621](0621-a-file-counts-once-its-name-is-synced.md) A file counts only once its name is synced
- [0622](0622-a-store-is-known-by-its-identity.md) A store is known by its identity, and a log by its last entry
- [0623](0623-a-store-that-lacks-its-log-or-identity.md) A store that lacks its log or its identity is refused
- [0624](0624-the-first-restore-to-finish-counts.md) The first restore to finish counts
- [0625](0625-collection-in-bounded-memory.md) Garbage is collected in bounded memory, and apart from paging
- [0626](0626-a-backup-verifies-what-it-keeps.md) A backup verifies what it keeps
- [0627](0627-restored-epochs-leave-a-gap.md) A restored cluster's epochs leave a gap, whatever the clock says
- [0628](0628-a-launcher-knows-its-own-gateway.md) A launcher knows its own gateway
- [0629](0629-a-slow-upload-gets-more-time.md) A slow upload gets more time
- [0630](0630-rare-checkpoints-hold-nothing-back.md) Rare checkpoints hold nothing back
- [0631](0631-a-node-outlives-its-log.md) A node goes on when it can't log
- [0632](0632-a-waiting-node-can-be-stopped.md) A node that waits for its store can be stopped
- [0633](0633-draining-the-last-worker-ends.md) Draining the last worker ends
- [0634](0634-batches-leave-room-in-a-directory.md) Batches leave room in a directory
- [0640](0640-a-large-read-from-kafka.md) A large read from Kafka stopped the table
- [0641](0641-kafka-records-outgrow-memory.md) Kafka records outgrew the gateway's memory
- [0642](0642-gaps-in-a-kafka-partition.md) Gaps in a Kafka partition went unnoticed
- [0643](0643-a-kafka-backlog-went-late.md) A Kafka backlog went to the table of late rows
- [0644](0644-another-history-of-postgresql.md) PostgreSQL went back in time, and the tables did not
- [0645](0645-partitions-and-keys-in-postgresql.md) Changes to partitions and keys in PostgreSQL were missed
- [0646](0646-publishing-through-the-root.md) Publishing through the root table hid changes
- [0647](0647-values-that-changed-on-the-way.md) Values from PostgreSQL changed their meaning
- [0648](0648-a-restored-cluster-forgot-its-copies.md) A restored cluster forgot which tables had rows
- [0649](0649-debezium-unavailable-values-and-not-null.md) An unavailable value broke NOT NULL
- [0650](0650-debezium-arrays.md) The items of Debezium's arrays were not converted
- [0651](0651-a-404-from-a-proxy.md) A proxy's 404 sent good records to the table of errors
- [0652](0652-copies-that-never-finished.md) Copies from PostgreSQL were begun again for ever
- [0653](0653-failed-copies-filled-the-store.md) Failed copies filled the store
- [0654](0654-a-problem-on-one-gateway.md) A source's problem showed on one gateway only
- [0670](0670-an-unwanted-worker-is-better-than-none.md) An unwanted worker is better than no results
- [0671](0671-the-default-pool-is-sent-a-bounded-backlog.md) The default pool is sent a bounded backlog
- [0672](0672-a-new-generation-starts-from-its-own-progress.md) A new generation starts from its own progress
- [0673](0673-a-query-that-is-ahead-of-its-ring.md) A live query that is ahead of its ring
- [0674](0674-messages-name-their-addressee.md) Messages name their addressee
- [0675](0675-live-queries-pad-old-rows.md) Live queries pad the rows from before a column was added
- [0676](0676-a-filter-matches-only-its-value.md) A filter matches only its own value
- [0677](0677-no-rest-before-catching-up.md) A subscriber rests only when she has caught up
- [0678](0678-a-resumer-keeps-her-epoch.md) One who resumes keeps her epoch until she has her snapshot
- [0679](0679-an-ended-channel-is-not-reused.md) An ended channel is not reused
- [0680](0680-dropped-only-if-the-catalog-says-so.md) A replaced view is not called dropped
- [0681](0681-drops-are-judged-by-the-requests-names.md) Drops are judged by the names in the request
- [0682](0682-a-live-query-waits-for-memory.md) A live query waits for memory that others hold
- [0683](0683-a-snapshot-waits-or-is-refused.md) A snapshot waits for room
- [0684](0684-a-joiner-is-dialed-first.md) A joiner is dialed before it is admitted
- [0685](0685-a-store-that-serves-some-members.md) A store that serves some members is not at fault
- [0686](0686-a-lagging-pool-takes-workers.md) A lagging pool takes new workers
- [0687](0687-checkpoints-record-the-memory-needed.md) Checkpoints record the memory that the state needs
- [0689](0689-a-dead-replica-is-not-awaited.md) A dead replica is not awaited for changes that are too old
- [0690](0690-a-live-query-follows-a-move.md) A live query that is starting follows a move
- [0691](0691-an-index-claims-its-true-size.md) A snapshot's index claims its true size
- [0692](0692-every-pool-is-checked-for-lag.md) A gateway checks every pool's lag
- [0700](0700-hidden-rows-and-memory.md) Hidden rows count towards no limit on memory
- [0701](0701-dropped-columns-in-on-conflict.md) A dropped column can't be read in ON CONFLICT
- [0702](0702-pages-that-name-no-origin.md) A page that names no origin is refused too
- [0703](0703-a-body-that-outlives-its-token.md) A request's body does not outlive its token
- [0704](0704-secrets-in-the-url-of-the-keys.md) The status shows no secret from the URL of the keys
- [0705](0705-a-load-is-tied-to-its-files.md) A named load is tied to its table and its files
- [0706](0706-one-grammar-for-csv.md) `freshet ingest` cuts CSV by the gateway's grammar
- [0707](0707-spaces-in-a-csv-header.md) A CSV header can name a column whose name has spaces around it
- [0708](0708-int96-and-interval-in-parquet.md) Parquet's INT96 and INTERVAL keep their values
- [0709](0709-bytes-for-an-oid.md) A client's bytes are trusted only as `bytea`
- [0710](0710-a-producer-on-a-slow-link.md) A producer on a slow link gets more time
- [0711](0711-comments-and-continued-strings.md) Comments after operators, and continued strings, are read as PostgreSQL reads them
- [0712](0712-brackets-in-similar-to.md) SIMILAR TO finds the end of a bracket expression
- [0713](0713-whole-powers-of-a-numeric.md) A whole power of a numeric has all its digits
- [0714](0714-whole-rows-and-nested-arrays.md) Whole rows, and arrays of arrays
- [0715](0715-decoders-announce-what-they-allocate.md) The decoders announce what they will allocate
- [0716](0716-one-call-of-a-function.md) One call of a function takes neither gigabytes nor minutes
- [0717](0717-the-keys-of-a-lookup.md) A lookup's keys are bounded in bytes
- [0718](0718-a-light-query-is-light-as-a-whole.md) A live query is light only if all of it is
- [0719](0719-strangers-on-the-port-of-a-node.md) Strangers can't use up a node's open files
- [0720](0720-jsonb-is-as-large-as-it-prints.md) A `jsonb` is stored about as large as it prints
- [0721](0721-what-an-idle-reader-holds.md) What an idle reader holds is counted
- [0722](0722-the-spaces-of-a-char.md) The trailing spaces of a `char(n)` mean nothing
- [0723](0723-changes-that-outgrew-a-gateway.md) Changes that outgrew a gateway
- [0724](0724-unfinished-heads.md) Unfinished heads of requests are counted
- [0725](0725-a-snapshot-across-an-error.md) A live query got a snapshot across an error
- [0740](0740-another-clusters-objects-are-left-alone.md) Another cluster's objects are left alone
- [0741](0741-running-nodes-vouch-for-the-log.md) Running nodes vouch for the log
- [0742](0742-leftovers-of-a-restore.md) What an interrupted restore left does not block the next
- [0760](0760-an-undo-lost-moved-rows.md) Undoing a script lost the rows that it had moved
- [0761](0761-a-stuck-attempt-took-a-freed-seq.md) A stuck attempt took a seq that had been freed
- [0762](0762-gaps-in-repeatable-read.md) Five gaps in REPEATABLE READ
- [0763](0763-typed-parameters-lost-digits.md) Typed parameters missed rows and lost digits
- [0780](0780-epochs-go-on-beside-a-stuck-pool.md) Epochs go on beside a stuck pool
- [0781](0781-peers-keep-the-failure-timeout.md) Peers keep the failure timeout
- [0782](0782-moves-for-skew-keep-joins-and-leaves-small.md) Moves for skew keep joins and leaves small
- [0783](0783-a-hot-vnode-stays-where-it-is.md) A hot vnode stays where it is
- [0784](0784-each-table-earns-its-part-of-the-backlog.md) Each table earns its part of the backlog
- [0785](0785-a-leader-that-serves-other-pools-yields-once.md) A leader that serves other pools yields once
- [0786](0786-a-worker-that-is-stopped-in-short-turns.md) A worker that is stopped in short turns is found, and stays out
- [0787](0787-most-workers-may-be-slow.md) Most workers may be slow
- [0788](0788-the-way-to-a-worker-is-timed.md) The way to a worker is timed
- [0789](0789-resuming-from-changes-to-few-keys.md) Resuming from changes to few keys: an attempt that was undone
- [0790](0790-members-flush-before-a-small-worker-joins.md) Members flush before a small worker joins
- [0800](0800-a-char-keeps-its-type.md) A `char(n)` keeps its type through a query
- [0801](0801-guards-in-every-clause.md) Guards hold in every clause
- [0802](0802-spellings-of-equal-values.md) More places that respelled equal values
- [0803](0803-a-value-retracted-under-another-name.md) A value that was retracted under another name
- [0804](0804-three-corners-of-times-and-powers.md) Offsets with seconds, days in a frame of times, and tiny powers
- [0805](0805-more-rows-in-their-order.md) More rows keep the order in which they are yielded
- [0820](0820-live-queries-share-their-threads.md) Readers share the threads for live queries
- [0821](0821-a-view-that-outgrows-its-gateway.md) A view that is larger than the gateway is relayed
- [0822](0822-a-former-name-that-a-table-has-taken.md) A live query is not ended for the former bearer of its table's name
- [0823](0823-a-scan-and-hidden-rows.md) A scan is not charged for hidden rows
- [0824](0824-schemas-that-expand.md) A batch's schema can't fill a gateway
- [0825](0825-a-wide-template-for-a-number.md) A very wide template for a number
- [0826](0826-half-of-a-surrogate-pair.md) Half of a surrogate pair stopped the command line
- [0840](0840-a-record-from-the-far-future.md) A record from the far future made a Kafka backlog late
- [0841](0841-text-keys-that-differ-in-form.md) Text keys that differ only in form became one row
- [0842](0842-values-inside-json.md) Values inside Arrow's structs changed on their way to JSON
- [0843](0843-what-the-kafka-client-decompresses.md) What the Kafka client decompresses
- [0844](0844-a-corrected-load.md) A named load could not go on once its bad row was corrected
- [0845](0845-a-broker-that-comes-back.md) A broker came back with other records
- [0860](0860-a-growing-buffer-took-three-times-its-size.md) A growing buffer took up to three times its size
- [0861](0861-holes-in-the-trial.md) Holes in the trial
- [0880](0880-a-snapshot-lost-expired-rows.md) A snapshot lost the rows that expired
- [0881](0881-a-snapshot-followed-the-clock.md) A view over now() moved on within a snapshot
- [0890](0890-a-paused-worker-is-not-given-up-as-it-wakes.md) A paused worker is not given up as it wakes
- [0900](0900-the-fuzzer-checks-utf-8.md) The fuzzer would have passed JSON that is not UTF-8
- [0901](0901-relays-read-one-at-a-time.md) Relayed snapshots of wide rows outgrew the gateway
- [1000](1000-only-one-change-is-proof.md) The size of a batch is no proof against a view
- [1001](1001-a-table-that-takes-batches-is-not-stopped.md) A table that takes batches is not listed as stopped
- [1002](1002-a-stop-beside-a-view-s-return.md) A stop in the same log entry as a view's return
- [1003](1003-four-stops-that-stand.md) Four bugs of stops that still stand
- [1020](1020-an-entry-goes-only-where-its-objects-are.md) An entry goes only where its objects are
- [1021](1021-an-attempt-that-waited-in-a-socket.md) An attempt that waited in a socket took a freed seq
- [1022](1022-the-last-writes-of-a-store.md) A store that loses its last writes while no node runs
- [1023](1023-a-backup-gives-up.md) A backup to a full disk waited for ever
- [1024](1024-a-large-snapshot-of-the-log.md) A snapshot that took over 20 s to read was never read
- [1025](1025-coverage-outlived-its-views.md) Coverage outlived its views
- [1026](1026-an-election-among-old-brokers.md) A truncation among several old brokers
- [1027](1027-checkpoints-filled-the-store.md) Checkpoints filled the store for good
- [1040](1040-a-search-can-be-interrupted.md) A search with a regular expression can be interrupted
- [1041](1041-a-constant-needs-no-pool.md) A query that reads nothing needs no pool
- [1042](1042-a-script-outlives-its-gateway.md) A script outlives its gateway
- [1043](1043-three-suspicions-confirmed.md) Three suspected wrong answers were real
- [1044](1044-a-subquerys-errors-are-values.md) A subquery's errors are values until an outer row asks
- [1060](1060-a-swap-file-that-is-verified.md) A swap file whose pages are verified
- [1061](1061-a-large-transaction-stops-no-table.md) A large transaction in PostgreSQL stops no table
- [1080](1080-relays-wait-for-their-own-pools.md) A relayed snapshot waits for its own pools, and is not begun in vain
- [1081](1081-a-delta-of-64-mib-on-a-small-gateway.md) A small gateway gives a delta for an epoch of 64 MiB
- [1082](1082-resuming-from-changes-to-few-keys.md) A subscriber resumes from 64 MiB of changes to one key
- [1083](1083-a-former-name-and-an-altered-table.md) A live query outlives the former bearer of its table's name, also if the table is altered
- [1084](1084-gateways-know-the-epochs-of-lagging-pools.md) A gateway knows the epochs of a pool that lags far behind
- [1085](1085-a-string-with-millions-of-escapes.md) The TypeScript client reads a string with millions of escapes
- [1086](1086-a-new-subscriber-in-a-stall.md) No message is right for a new subscriber whose view can't be read
- [1100](1100-more-gaps-in-repeatable-read.md) Four more gaps in REPEATABLE READ
- [1101](1101-idle-connections.md) Idle connections filled a gateway
- [1102](1102-other-names-for-this-machine.md) A page reached a gateway by another name
- [1103](1103-hostile-sources.md) Hostile PostgreSQL servers and schema registries
- [1104](1104-long-lists-of-keys.md) Long lists of keys passed the limits of a statement
- [1105](1105-a-redirect-took-the-token.md) The Python client followed a redirect with its token
- [1106](1106-a-char-in-case-and-arrays.md) A `char(n)` in `CASE` and in functions of arrays
- [1107](1107-what-the-security-review-had-left-out.md) What the review of security had left out
- [1120](1120-a-joiner-that-never-answers-is-no-help.md) A joiner that never answers is no help
- [1121](1121-no-state-for-a-worker-that-never-answered.md) No state for a worker that has never answered
- [1122](1122-members-flush-as-far-as-is-needed.md) Members flush as far as the taker needs
- [1123](1123-a-standby-with-a-faster-store-leads.md) A standby with a faster way to the store takes over
- [1124](1124-a-leader-that-serves-other-pools-yields-briefly.md) A leader that serves other pools yields briefly
- [1125](1125-a-pool-far-behind-steps-back-for-a-joiner.md) A pool that is far behind steps back for a joiner
- [1126](1126-a-slow-link-between-two-workers.md) A slow link between two workers is found
- [1127](1127-most-workers-may-compute-slowly.md) Most workers may compute slowly
- [1128](1128-equal-quotas-are-not-slowness.md) Using up a CPU quota like the others' is not slowness
- [1129](1129-a-batch-that-spans-flooded-tables.md) A batch that spans flooded tables gets in
- [1130](1130-a-pause-during-a-lookup.md) A node that is paused while it looks for the leader does not hang up
- [1131](1131-a-preloaded-vnode-was-emptied.md) A preloaded vnode was emptied after it had been loaded
- [1132](1132-a-new-leader-does-not-deny-a-pool.md) A new leader does not deny a pool
- [1133](1133-a-silent-leader-is-not-healthy.md) A cluster whose leader is silent is not healthy
- [1140](1140-during-replans-passed-without-its-crash.md) `during_replans` passed without its crash
- [1150](1150-a-spinner-is-told-by-its-rows.md) A spinner is told by what each row costs
- [1151](1151-one-call-or-many.md) One endless call, or many costly ones
- [1152](1152-chance-is-no-proof.md) Chance deaths and chance meetings are no proof
- [1153](1153-a-trial-is-overload.md) A trial is overload
- [1154](1154-indexes-resume-with-their-table.md) Indexes resume with their table
- [1155](1155-a-full-table-is-listed.md) A table that refuses batches is listed as stopped
- [1170](1170-thrashing-that-never-ends.md) Thrashing that never ends
- [1171](1171-a-swapping-worker-is-given-up.md) A worker that swaps is given up
- [1172](1172-a-runaway-that-swaps.md) A runaway that swaps is found late
- [1180](1180-a-live-query-follows-a-rename.md) A live query follows a rename
- [1181](1181-copies-that-can-be-told-apart.md) Copies of a store that can be told from the original
- [1182](1182-a-format-has-a-revision.md) A format has a revision
- [1183](1183-a-composite-type-that-changes.md) A followed table notices that a composite type has changed
- [1184](1184-four-caveats-that-are-bugs.md) Four caveats that are open bugs
- [1200](1200-a-full-store-was-called-healthy.md) A full store was called healthy
- [1201](1201-a-handover-on-a-full-store.md) A handover on a full store stopped all epochs for good
- [1202](1202-catalog-changes-starved-slow-checkpoints.md) Changes of the catalog starved slow checkpoints
- [1203](1203-a-drop-can-leave-the-store-full.md) A DROP can leave the store full
- [1220](1220-a-parameter-keeps-its-kind-of-text.md) A parameter keeps its kind of text
- [1221](1221-a-flood-stays-in-small-steps.md) A flood stays in small steps
- [1222](1222-the-console-behind-a-proxy.md) The console behind a proxy lost its live views
- [1223](1223-a-crowd-evicted-its-own-handshakes.md) A crowd evicted its own TLS handshakes
- [1240](1240-a-new-leader-kept-a-script-from-being-undone.md) A new leader kept a script from being undone
- [1241](1241-a-script-that-timed-out-lost-its-rows.md) A script that timed out lost the rows that it moved
- [1242](1242-a-sum-overflowed-for-a-row-that-nobody-asked-for.md) A sum overflowed for a row that nobody asked for
- [1260](1260-the-engine-holds-what-the-worker-lists.md) The engine holds what the worker lists
- [1261](1261-the-lead-is-not-passed-back-and-forth.md) The lead is not passed back and forth
- [1262](1262-a-hot-key-on-a-crowded-machine.md) The owner of a hot key is not slow because the machine is crowded
- [1300](1300-a-port-was-given-up-before-it-was-used.md) The gateway's tests gave a port up before they used it
- [1301](1301-a-mock-broker-aborted-the-tests.md) A mock broker aborted the tests
- [1302](1302-a-wait-is-better-than-lost-rows.md) A wait is better than lost rows
- [1303](1303-many-threads-that-swap.md) Many threads that swap wait for each other
- [1304](1304-answered-connections-were-not-evicted.md) Connections that had been answered were not evicted
- [1305](1305-a-test-blocked-its-own-request.md) A test blocked its own request
- [1310](1310-an-undone-rename-left-its-name.md) An undone rename left its name
- [1311](1311-three-sound-views-that-are-stopped.md) Three sound views over a retention that are still stopped
- [1320](1320-a-flushed-state-fits-a-lone-survivor.md) A flushed state fits a lone survivor
- [1321](1321-a-trial-counts-only-the-keys-of-a-joins-smaller-side.md) A trial counts only the keys of a join's smaller side
- [1400](1400-a-stop-keeps-the-views-state.md) A stop keeps the view's state
- [1401](1401-a-spinner-is-stopped-and-can-be-resumed.md) A spinner is stopped, and `RESUME` gets it through
- [1402](1402-a-stopped-copy-stranded-its-reader.md) A stopped copy stranded its reader
- [1403](1403-a-shared-join-gives-back-its-disk.md) A shared join gives back its disk
- [1404](1404-a-damaged-kept-checkpoint.md) A damaged kept checkpoint held up its pool for good
- [1405](1405-a-view-that-only-some-pools-have-stopped.md) A view that only some pools have stopped
- [1406](1406-one-runaway-costs-no-neighbour.md) One runaway costs no neighbour
- [1407](1407-a-view-of-late-rows-halved-a-script.md) A view of late rows halved a script
- [1408](1408-threads-that-flush-while-they-swap.md) Threads that flush while they swap
- [1409](1409-a-view-was-stopped-just-before-its-relief.md) A view was stopped just before its relief
- [1410](1410-an-implied-name-halved-a-script.md) A name that nobody spelled halved a script
- [1411](1411-a-drop-counted-as-a-runaway.md) A dropped view counted as a second runaway
- [1412](1412-a-drop-in-a-replay-stopped-a-sharer.md) A DROP during a replay stops a newer view
- [1420](1420-an-understated-end.md) A Kafka partition was taken for truncated when it was not
- [1421](1421-a-kafka-client-of-our-own.md) A Kafka client of our own
- [1422](1422-a-damaged-replication-stream.md) A damaged replication stream
- [1423](1423-hostile-avro-schemas.md) Hostile Avro schemas
- [1424](1424-bytes-that-were-skipped.md) Bytes before, after or between inputs were skipped
- [1425](1425-stalled-handshakes-lose-their-time.md) Stalled handshakes lose their time, and addresses take turns
- [1426](1426-two-tokens-took-all-turns.md) Two tokens took all turns
- [1427](1427-a-revoked-token-kept-reading.md) A revoked token kept reading
- [1428](1428-bad-records-escaped-a-policy.md) Bad records escaped their table's policy
- [1429](1429-an-object-was-replaced-during-a-load.md) An object was replaced during a load
- [1430](1430-live-queries-wait-for-memory.md) Live queries waited for memory that only they could free
- [1440](1440-the-remaining-errors-that-nobody-asked-for.md) The remaining errors that nobody asked for
- [1441](1441-a-regular-expression-takes-the-longest-match.md) A regular expression takes the longest match
- [1442](1442-declared-lengths-and-places.md) Declared lengths and places
- [1443](1443-the-last-digits.md) The last digits of roots, logarithms and printed floats
- [1444](1444-deep-subqueries-have-room-for-their-errors.md) Deep subqueries have room for their errors
- [1445](1445-orders-and-lists-that-differed.md) Orders and lists that differed from PostgreSQL's
- [1446](1446-a-numeric-still-has-18-places.md) A `numeric` still has 18 places
- [1460](1460-epochs-numbers-are-never-used-twice.md) An older copy of the store used epochs' numbers again
- [1461](1461-a-full-store-is-swept.md) A DROP left the store full
- [1462](1462-a-leader-with-some-slow-reads.md) A leader stayed although many of its requests to the store were slow
- [1463](1463-retired-markers-filled-a-directory.md) The log's markers slowly filled a directory
- [1464](1464-a-hung-disk-at-the-start.md) A hung disk at a node's start
- [1465](1465-an-undo-dropped-copies-of-deleted-rows.md) An undo dropped the copies of deleted rows
- [1466](1466-a-resumed-view-met-old-rows.md) A resumed view met rows that it had let go of
- [1467](1467-an-upgrade-trusted-a-stale-status.md) An upgrade trusted a stale status
- [1468](1468-a-damaged-batch-outlasts-its-view.md) A damaged batch outlasts the view that needed it
- [1480](1480-a-full-heap-kept-its-free-pages.md) A full heap kept its free pages
- [1481](1481-threads-take-turns-when-memory-is-short.md) Threads take turns when a stage does not fit
- [1482](1482-a-large-epoch-goes-vnode-by-vnode.md) A large epoch reaches an operator in the order of its vnodes
- [1483](1483-the-swap-file-on-a-bad-disk.md) The swap file on a bad disk, and under a limit on the address space
- [1484](1484-a-large-group-is-sorted-in-runs.md) A very large group is sorted in runs
- [1500](1500-a-query-that-no-longer-fits-is-in-error.md) A filter or a live query that no longer fits its view is in error
- [1501](1501-a-live-query-that-stood-still.md) A live query that has stood still is loaded again at its subscriber's epoch
- [1502](1502-a-jump-of-the-clock-forgets-no-error.md) A jump of the leader's clock forgets no recent error or move
- [1503](1503-a-wide-row-is-sent-in-pieces.md) A wide row is sent in pieces, and stalled subscribers' chunks are counted
- [1504](1504-many-subjects-of-one-role.md) Many subjects of one role can't multiply its waiting requests
- [1505](1505-a-delta-one-view-at-a-time.md) A delta that does not fit is read one view at a time
- [1506](1506-recent-changes-on-a-small-workers-disk.md) A small worker keeps recent changes on its disk
- [1507](1507-a-live-query-takes-a-large-epoch-in-parts.md) A live query takes in a large epoch part by part
- [1508](1508-an-engine-that-is-stuck-between-jobs.md) An engine that was stuck between two jobs stopped all results
- [1509](1509-a-blocked-log-and-a-limit-on-files.md) A blocked log stopped a node, and a limit on the size of files killed it
- [1510](1510-a-leave-without-the-store.md) A worker never left while the store was away
- [1511](1511-a-query-waited-for-a-stuck-pool.md) A query waited for a stuck pool that its view had left
- [1512](1512-a-stuck-thread-for-lookups.md) A stuck thread for lookups left queries by key unanswered
- [1513](1513-more-lists-with-a-real.md) More lists with a `real`
- [1514](1514-a-stuck-lookup-lost-its-epoch.md) A lookup that waited for a stuck thread lost its epoch
- [1520](1520-a-backfill-for-each-pool.md) Each pool has a backfill of its own
- [1521](1521-acknowledgements-keep-the-workers-pace.md) In a flood, acknowledgements keep the workers' pace
- [1522](1522-a-slow-workers-heirs-share-each-epoch.md) A slow worker's heirs share each costly epoch
- [1523](1523-a-query-waited-for-a-pool-that-its-view-had-left.md) A query waited for a dead pool that its view had left
- [1524](1524-a-replan-that-is-stopped-too-late.md) A replan that was stopped too late took all its views with it
- [1525](1525-a-drop-stopped-the-view-that-was-left.md) A DROP stopped the view that was left
- [1526](1526-a-leaver-in-a-shortage-and-a-move-that-was-not-reported.md) A leaver in a shortage, and a move that was not reported
- [1527](1527-the-weakened-promises-in-the-documents.md) The promises that the documents had weakened
- [1540](1540-a-second-migration-undid-the-first.md) A second migration undid the first
- [1541](1541-an-undo-dropped-the-only-copy.md) An undo dropped the only copy
- [1542](1542-a-conflict-told-a-hidden-key.md) A conflict told the key of a hidden row
- [1543](1543-one-token-took-all-turns-and-seats.md) One token took all turns, all seats or all memory
- [1544](1544-copy-split-and-skipped-rows.md) COPY split and skipped rows
- [1545](1545-strangers-delay-tls-connections.md) Strangers delay new TLS connections
- [1546](1546-numbers-went-back-with-a-newer-snapshot.md) Epochs' numbers went back with a newer snapshot
- [1547](1547-a-char-among-other-texts.md) A `char(n)` among other texts
- [1548](1548-declared-places-merged-keys.md) Declared places and lengths merged PostgreSQL's keys
- [1549](1549-own-checkpoints-took-the-room-for-a-sweep.md) The cluster's own checkpoints took the room for a sweep
- [1550](1550-two-more-lists-and-orders.md) `DISTINCT ON` before a parenthesis, and subqueries in a list
- [1551](1551-a-stray-return-split-a-csv-row.md) A stray carriage return split a row of CSV
- [1552](1552-a-word-went-on-after-a-mark.md) A word went on after a combining mark
- [1553](1553-aliases-of-an-avro-type.md) The aliases of an Avro type aborted a gateway
- [1554](1554-strangers-took-all-places.md) Strangers took all places below the limit on idle connections
- [1560](1560-a-deposed-kafka-leader-stopped-a-partition.md) A deposed Kafka leader stopped a partition for good
- [1561](1561-three-things-that-the-new-kafka-client-did-not-read.md) Three things that the new Kafka client did not read
- [1562](1562-a-silent-broker-delayed-records.md) A silent Kafka broker delayed records of the others
- [1563](1563-a-drop-frees-nothing-without-the-reserve.md) A DROP frees nothing once others have taken the store's reserve
- [1564](1564-an-original-overtook-its-restored-copy.md) An original's epochs overtook those of its restored copy
- [1565](1565-a-drop-restarts-a-slow-epoch.md) A DROP restarts a slow epoch
- [1566](1566-two-tests-that-had-become-less-strict.md) Two tests that had become less strict
- [1580](1580-declared-places-merged-debeziums-keys.md) Narrow types merged Debezium's keys
- [1581](1581-harmless-line-breaks-were-refused.md) Harmless line breaks were refused in CSV
- [1582](1582-a-char-missed-a-listed-subquery.md) A `char(n)` missed a subquery in a list
- [1600](1600-a-test-subscribed-before-its-rows-were-visible.md) A test subscribed before its rows were visible
- [1601](1601-a-long-name-and-an-empty-array.md) A long `name` and an empty `jsonb` array
- [1602](1602-a-test-wrote-to-a-busy-pool.md) A test wrote to a pool that was still busy with its set-up
- [1603](1603-a-small-worker-falls-behind.md) A small worker falls behind
- [1604](1604-a-resent-create-did-not-wait.md) A `CREATE` that was sent again did not wait for its backfill
- [1700](1700-each-numeric-has-its-own-scale.md) Each value of a plain `numeric` has its own scale
- [1710](1710-a-view-grouped-by-a-numeric-lost-its-key.md) A view that grouped by a plain `numeric` lost its key
- [1720](1720-rows-carry-the-errors-of-a-vast-subquery.md) Rows carry the errors of a vast subquery
- [1721](1721-a-name-is-cut-and-an-empty-array-sorts-first.md) A `name` is cut, and an empty array sorts first
- [1722](1722-a-char-of-several-lengths.md) A `char(n)` of several lengths
- [1723](1723-cases-and-a-last-quantifier.md) Cases, and a last quantifier
- [1725](1725-identifiers-are-cut.md) Identifiers are cut
- [1726](1726-a-stored-char-keeps-its-spaces.md) A stored `char(n)` keeps its spaces
- [1727](1727-three-types-that-were-not-kept.md) Three types that were not kept
- [1728](1728-a-hundred-subqueries.md) A hundred subqueries
- [1729](1729-a-review-of-1720-to-1723.md) An independent review of 1720 to 1723
- [1750](1750-debeziums-keys-remember-their-spelling.md) Debezium's keys remember their spelling
- [1751](1751-more-of-postgresqls-keys-merged.md) More of PostgreSQL's keys merged
- [1752](1752-more-of-debeziums-placeholders.md) Debezium's placeholders overwrote values
- [1753](1753-an-update-left-its-old-key.md) Debezium's update left its old key
- [1754](1754-a-review-of-the-sources-and-loaders.md) A review of the sources and loaders
- [1755](1755-an-avro-long-lost-its-high-bits.md) An Avro `long` lost its high bits
- [1756](1756-nanoseconds-were-cut-or-rounded.md) Nanoseconds were cut in some formats and rounded in others
- [1757](1757-copy-misread-backslashes.md) `COPY` misread some backslashes
- [1758](1758-a-timestamp-without-a-unit.md) Debezium's timestamps without a unit
- [1759](1759-a-key-of-one-bit-was-refused.md) A key of one bit was refused
- [1770](1770-a-small-worker-swapped-for-nothing.md) A small worker swapped for memory that it had no use for
- [1771](1771-a-cache-passed-its-size.md) A cache passed its size
- [1772](1772-three-limits-that-stay.md) Three limits that stay
- [1773](1773-a-review-of-1770-and-1771.md) A review of 1770 and 1771
- [1790](1790-a-spinner-is-stopped-within-seconds.md) A spinner over a retention is stopped within seconds
- [1791](1791-a-join-explodes-with-stored-rows.md) A join explodes with its stored rows
- [1792](1792-a-drop-leaves-other-slow-epochs-alone.md) A DROP leaves other views' slow epochs alone
- [1793](1793-a-replay-keeps-what-newer-views-share.md) A replay keeps what newer views share
- [1794](1794-an-implied-name-halved-a-script-that-moves-rows.md) An implied name halved a script that moves rows
- [1795](1795-four-known-issues-looked-at-again.md) Four known issues, looked at again
- [1796](1796-a-review-of-1403-1410-and-1411.md) An independent review of 1403, 1410 and 1411
- [1797](1797-a-drop-waited-for-lanes-that-take-turns.md) A DROP waited for threads that take turns
- [1798](1798-a-flood-among-large-cheap-batches.md) A flood among large, cheap batches stopped a view
- [1799](1799-a-review-of-1790-to-1793.md) An independent review of 1790 to 1793
- [1810](1810-live-queries-passed-a-gateways-memory.md) Live queries took a gateway past its memory
- [1811](1811-a-poller-who-was-behind-starved.md) A poller who was behind got nothing, call after call
- [1812](1812-live-queries-take-turns-for-a-large-epoch.md) Live queries take turns for a large epoch
- [1813](1813-a-resent-create-waited-for-ever.md) A `CREATE` that was sent again waited for ever
- [1814](1814-a-file-was-written-over-during-a-load.md) A file was written over during a load
- [1815](1815-a-test-of-turns-that-passed-without-its-fix.md) A test of turns passed without its fix
- [1816](1816-json-keys-merged-in-clients.md) Rows whose keys were `json` merged in clients
- [1817](1817-a-malformed-parameter-was-stored.md) A malformed parameter was stored as another text
- [1818](1818-a-truncate-ended-a-live-query.md) A `TRUNCATE` ended a live query as failed
- [1819](1819-typescript-stored-the-json-of-bytes.md) The TypeScript client stored the JSON of bytes
- [1820](1820-new-instances-of-wrong-rows-and-false-messages.md) New instances of wrong rows, false messages and changed values
- [1821](1821-typescript-missed-bytes-of-another-realm.md) The TypeScript client missed the bytes of another realm
- [1830](1830-a-backfill-reads-only-what-a-view-needs.md) A backfill waited for damaged objects that no view needed
- [1831](1831-a-ballast-and-a-reserve-of-inodes.md) A full directory keeps the room that it needs to free itself
- [1832](1832-a-full-workers-loss-stopped-all-results.md) The loss of one full worker stopped all results
- [1833](1833-new-instances-of-each-kind-of-hang.md) New instances of each kind of hang
- [1850](1850-earlier-checks-and-reviews.md) The earlier checks and reviews
- [1851](1851-many-statements-outgrew-a-gateway.md) Many statements at once outgrew a gateway
- [1852](1852-the-fifth-check.md) The fifth check
- [1870](1870-a-zero-in-avro-lost-its-places.md) A zero in Avro lost its places
- [1871](1871-inherited-rows-were-skipped.md) Inherited rows were skipped
- [1872](1872-a-review-of-new-losses.md) A review of new ways to lose data
- [1880](1880-a-new-token-read-under-a-former-name.md) A new token read a view under its former name
- [1881](1881-a-querys-time-told-a-hidden-value.md) A query's time told a hidden value
- [1882](1882-a-repeated-column-outgrew-a-gateway.md) A repeated column outgrew a gateway
- [1883](1883-a-slow-update-held-up-producers.md) A slow UPDATE held up producers
- [1884](1884-new-instances-of-each-kind-of-attack.md) New instances of each kind of attack
- [1885](1885-a-lookups-time-tells-a-hidden-key.md) A lookup's time tells a hidden key
- [1886](1886-slow-updates-starved-each-other.md) Slow UPDATEs starved each other
- [1900](1900-a-test-raced-with-the-closing-of-a-pool.md) A test raced with the closing of a pool
- [1901](1901-gathered-rows-stopped-a-view.md) Gathered rows stopped a view
- [1910](1910-one-better-report-acquitted-a-slow-worker.md) One better report acquitted a slow worker
- [1911](1911-a-review-of-replaced-tests.md) A review of replaced tests
- [1912](1912-the-simulator-never-cancelled-a-replan.md) The simulator never cancelled a stopped replan
- [1913](1913-an-attack-on-the-takeover-with-half-the-memory.md) An attack on the takeover with half of the memory
- [1914](1914-a-takeover-stops-a-table.md) A takeover stops a table
- [1915](1915-a-subquery-took-one-long-name-for-another.md) A subquery took one long name for another
- [1916](1916-a-review-of-1725-1726-and-1912.md) A review of 1725, 1726 and 1912
- [2000](2000-no-plan-without-deferral.md) No plan is made without deferring its errors
- [2001](2001-the-top-of-a-lateral-subquery.md) The top of a lateral subquery
- [2002](2002-using-null-and-the-types-of-a-list.md) `USING`, a NULL beside an error, and the types of a list
- [2020](2020-doubtful-units-go-to-the-errors.md) A timestamp whose unit is doubtful goes to the table of errors
- [2021](2021-typescripts-send-threw-and-refused-too-much.md) The TypeScript client's `send` threw, refused too much, and dropped a sign
- [2022](2022-copy-took-a-stray-newline-for-a-row.md) `COPY` took a stray newline for the end of a row
- [2023](2023-domains-hid-a-keys-type.md) Domains hid a key's type
- [2024](2024-a-review-of-six-fixes.md) A review of six fixes
- [2040](2040-a-scan-hides-the-key-and-refuses-lookups.md) A scan hides the key, and refuses lookups
- [2041](2041-three-more-ways-to-time-a-hidden-value.md) Three more ways to time a hidden value
- [2042](2042-long-names-of-tokens-shared-rows.md) Long names of tokens shared rows
- [2043](2043-a-patterns-syntax-tree-outgrew-a-gateway.md) A pattern's syntax tree outgrew a gateway
- [2044](2044-undone-renames-left-the-name-between.md) Undone renames left the name between
- [2045](2045-an-attack-on-four-fixes.md) An attack on four fixes
- [2060](2060-a-poll-outlasted-its-wait.md) A poll outlasted its wait
- [2061](2061-a-live-query-was-ended-for-others.md) A live query was ended for memory that others held
- [2062](2062-a-load-spliced-two-similar-versions.md) A load spliced two similar versions of a file
- [2063](2063-a-review-of-delivery-and-three-fixes.md) A review of delivery, and of three fixes
- [2080](2080-a-drop-gives-up-a-rebuilt-join.md) A damaged batch outlasted the view that had a join rebuilt
- [2081](2081-a-drop-raced-with-the-end-of-a-backfill.md) A `DROP TABLE` at the end of a backfill made an older view wrong
- [2082](2082-a-truncate-waits-with-its-pool.md) A `TRUNCATE` waits with its pool
- [2083](2083-a-cache-passed-its-size-by-some-pages.md) A cache passed its size by some pages
- [2084](2084-typescript-stored-a-blob-as-braces.md) The TypeScript client stored a `Blob` as `{}`
- [2100](2100-a-takeover-stopped-a-table.md) A takeover stopped a table
- [2101](2101-a-flood-beside-one-large-batch.md) A flood beside one large batch stops a view
- [2102](2102-a-slow-neighbour-that-needed-the-whole-limit.md) A slow neighbour that needed the whole limit
- [2120](2120-more-ways-in-which-a-cut-name-misled.md) More ways in which a cut name misled
- [2121](2121-a-review-of-parameters-and-of-trimmed-steps.md) A review of parameters' types and of trimmed steps
- [2140](2140-ten-caveats-that-are-bugs.md) Ten caveats that are open bugs
- [2141](2141-the-seventh-check.md) The seventh check
- [2160](2160-an-epoch-far-ahead-of-a-restored-cluster.md) An epoch that is far ahead of a restored cluster
- [2161](2161-an-attack-on-2100-and-2101.md) An attack on 2100 and 2101
- [2162](2162-four-known-issues-that-stay-open.md) Four known issues that stay open
- [2180](2180-a-parameters-first-use-settles-its-type.md) A parameter's first use settles its type
- [2181](2181-a-long-name-that-could-mean-two-tables.md) A long name that could mean two tables
- [2200](2200-a-test-took-a-true-status-for-a-failure.md) A test took a true status for a failure
- [2201](2201-a-command-died-of-a-segmentation-fault-as-it-exited.md) A command died of a segmentation fault as it exited
- [2202](2202-a-null-failed-beside-a-constant.md) A NULL failed beside a constant that PostgreSQL does not compute
- [2203](2203-a-parameter-before-a-list-took-a-columns-type.md) A parameter before a list took a column's type
- [2204](2204-the-fuzzer-broke-its-own-rule.md) The fuzzer broke its own rule
- [2205](2205-a-drain-was-lost-with-a-connection.md) A drain was lost with a connection
- [2206](2206-slow-workers-restart-a-large-epoch.md) Slow workers restart a large epoch
- [2207](2207-the-sixth-check.md) The sixth check
- [2220](2220-a-review-of-2080-to-2084.md) A review of 2080 to 2084
- [2221](2221-two-attempts-at-a-costly-shared-condition.md) Two attempts at a costly condition below a shared join
- [2240](2240-debeziums-tombstones-were-skipped.md) Debezium's tombstones were skipped in silence
- [2241](2241-nested-domains-kept-their-padding.md) Nested domains kept the padding of an array's items
- [2242](2242-a-review-of-sources-and-loaders.md) A review of 2020 to 2023
- [2260](2260-a-review-of-2041-to-2044-and-2201.md) A review of 2041 to 2044, and of 2201
- [2280](2280-an-attack-on-2160.md) An attack on 2160
- [2281](2281-three-suspicions-are-bugs.md) Three suspicions are bugs
- [2282](2282-why-each-known-issue-is-open.md) Why each known issue is open
- [2300](2300-a-load-followed-a-growing-file.md) A load followed a growing file for ever
- [2301](2301-a-review-of-polls-and-crowded-live-queries.md) A review of polls and crowded live queries
- [2302](2302-a-lone-query-is-told-to-retry.md) A lone query is told to try again
- [2320](2320-a-repeated-column-hung-the-planner.md) A repeated column hung the planner
- [2321](2321-a-parameter-before-a-list-took-two-types.md) A parameter before a list took two types
- [2322](2322-a-review-of-deep-plans-and-tombstones.md) A review of 2000 to 2002, and of 2240
- [2340](2340-which-numbers-have-a-declared-precision.md) Which numbers have a declared precision
- [2341](2341-a-parameter-before-between.md) The fuzzer misjudged a parameter before `BETWEEN`
- [2360](2360-a-parameter-as-text-and-number.md) A parameter that is both a text and a number
- [2380](2380-a-load-cut-the-rows-of-a-growing-file.md) A load cut the rows of a growing file
- [2381](2381-a-parameter-in-parentheses.md) A parameter in parentheses took two types
- [2400](2400-a-review-of-2340-and-2202.md) A review of 2340 and 2202
- [2420](2420-indirect-first-uses-of-a-parameter.md) Indirect first uses of a parameter
- [2440](2440-a-review-of-four-small-changes.md) A review of four small changes
- [2460](2460-a-review-of-the-last-changes-to-parameters.md) A review of the last changes to parameters
- [2500](2500-a-one-way-import.md) Old stores are imported once, by name, and their state is kept as it is
- [2510](2510-browsers-subscribe-over-websockets.md) Browsers subscribe over WebSockets, and say when their rows are old
- [2520](2520-row-security-belongs-to-a-name.md) Row security belongs to a name
- [2521](2521-an-index-that-begins-with-the-policy.md) A lookup goes through an index that begins with the policy's columns
- [2522](2522-a-replacement-keeps-history-or-is-refused.md) A replacement keeps a view's history, or is refused
- [2530](2530-a-transaction-is-one-batch.md) A transaction is one batch, and its DDL waits for the commit
- [2531](2531-a-partial-insert-erases-nothing.md) An INSERT may leave out only columns that have no value
- [2540](2540-how-a-field-finds-its-column.md) How a field finds its column
- [2541](2541-numbers-as-timestamps.md) Numbers as timestamps
- [2550](2550-debeziums-units-are-declared.md) Debezium's encodings come from the schema, and units from the declaration
- [2551](2551-a-gap-may-hide-a-tombstone.md) A gap in a compacted topic is a problem only after a long absence
- [2560](2560-a-sources-lag-is-a-time-and-an-epoch.md) A source's lag is a time and an epoch, and rides in the log
- [2561](2561-a-mirror-is-exact-or-held.md) A mirror is exact or held, and never breaks its source
- [2570](2570-infinite-times-are-two-midnights.md) The infinite times are two midnights
- [2571](2571-a-correction-gets-a-new-name.md) A corrected function gets a new name
- [2572](2572-a-view-keeps-its-time-zone.md) A view keeps its time zone
- [2573](2573-one-type-for-a-parameter-or-a-refusal.md) One type for a parameter, or a refusal
- [2580](2580-the-cluster-keeps-its-own-time.md) The cluster keeps its own time
- [2581](2581-four-shared-types.md) The four types that the kernel, teams, steps and delivery share
- [2582](2582-the-tenth-check.md) The tenth check, and a full store that stays full
- [2600](2600-a-restored-cluster-hides-its-replay.md) A restored cluster tells no gateway of the epochs that it replays
- [2601](2601-a-backup-holds-a-lease.md) A backup holds a lease, whose name is its claim
- [2602](2602-a-node-proves-that-its-store-is-no-copy.md) A new process proves that it reads the leader's store
- [2610](2610-review-of-row-security.md) A review of row security and of replacements
- [2620](2620-a-review-of-the-import-and-the-clocks.md) A review of the import and of the clocks
- [2630](2630-a-review-of-the-kafka-source.md) A review of the Kafka source
- [2640](2640-freshet-gives-way-to-the-database-that-it-follows.md) Freshet gives way to the database that it follows
- [2650](2650-review-of-formats.md) A review of how values are read
- [2660](2660-a-review-of-restores-and-the-ninth-check.md) A review of restores, and the ninth check of the promises
- [2670](2670-review-of-infinite-times-zones-and-parameters.md) A review of infinite times, zones and parameters
- [2680](2680-a-review-of-transactions.md) A review of transactions
- [2690](2690-the-last-check.md) The last check: Parquet's zones, two slow tests, and what the reviewers changed
- [2700](2700-a-kernel-of-self-contained-shards.md) A kernel of self-contained shards
- [2701](2701-what-a-replay-costs.md) What a replay costs, and why there are no heavy cells yet
- [2719](2719-a-review-of-the-kernel.md) A review of the kernel and of shared stores
- [2720](2720-small-aggregates-on-few-vnodes.md) Small aggregates stay on few vnodes, and a key says how far to spread
- [2721](2721-one-pass-over-a-stage.md) A view's rows of a whole stage are added up in one pass, and owners keep their state
- [2740](2740-a-kernel-is-planned-as-edges.md) A kernel is planned as stores and edges
- [2741](2741-coverage-is-a-filter-on-the-epoch.md) What a view covers is a filter on its facts' epochs
- [2742](2742-a-create-still-passes-over-all-views.md) A CREATE is cheaper, and still passes over all views
- [2760](2760-teams.md) Teams are made by moves, from checkpoints
- [2770](2770-a-review-of-teams.md) A review of teams: a team's decisions about workers must look at its pool
- [2780](2780-seats.md) A process has a seat for each team that it serves
- [2781](2781-shortcuts-past-the-hubs.md) Small payloads go through hubs, and large ones past them
- [2800](2800-bounded-steps.md) A large epoch runs in bounded steps
- [2810](2810-review-of-bounded-steps.md) A review of bounded steps
- [2820](2820-small-checkpoints.md) Small checkpoints
- [2821](2821-moves-under-churn.md) Moves under churn, with state on disk
- [2822](2822-a-store-that-throttles-or-falls-silent.md) A store that throttles, or falls silent for one worker
- [2840](2840-a-sinks-backlog-is-state.md) A sink's backlog is ordinary state, and only checkpointed epochs are sent
- [2845](2845-sinks-where-features-meet.md) Sinks, where features meet
- [2860](2860-early-epochs-and-a-leaders-lease.md) Early epochs, and reads under a leader's lease
- [2861](2861-one-off-queries-read-less.md) One-off queries read less, and do not store their largest input
- [2880](2880-six-rewrites.md) Six rewrites for the general operators
- [2881](2881-as-of-by-the-outer-key.md) An as-of lookup by the outer row's own key
- [2882](2882-reducing-joins-without-statistics.md) Reducing a network of joins without statistics
- [2900](2900-old-against-new-after-kernels-teams-and-steps.md) Old against new, after kernels, teams and steps
- [3000](3000-cells-of-heavy-keys.md) Heavy keys get cells, which are weighted rows to their readers
- [3001](3001-packed-facts.md) Appended facts are bit-packed by page
- [3002](3002-expired-facts-lose-unread-columns.md) Expired facts lose the columns that no view reads
- [3010](3010-facts-go-with-the-last-view-that-covers-them.md) Facts go with the last view that covers them
- [3011](3011-cells-are-made-once-they-would-have-paid.md) Cells are made once they would have paid
- [3012](3012-a-review-of-cells-packing-and-erasure.md) A review of cells, packing and erasure
- [3020](3020-a-short-epochs-facts-go-to-few-workers.md) A short epoch's facts go to few workers, and an aggregate to few vnodes
- [3021](3021-minimums-keep-ranks.md) Minimums keep all their values, as ranks
- [3022](3022-what-is-left-in-an-aggregate.md) Owners keep their layout, since the time of an aggregate is elsewhere
- [3030](3030-sparse-distinct-pairs-share-pages.md) Sparse DISTINCT pairs share pages
- [3040](3040-twins.md) Twins: twin A is the team, and twin B is disposable
- [3041](3041-what-limits-24-workers.md) Twenty-four workers were limited by ten epochs a second
- [3050](3050-a-review-of-twins-and-recovery.md) A review of twins and of recovery
- [3060](3060-a-costly-view-is-forked-off.md) A costly view is forked off
- [3061](3061-several-epochs-as-one.md) A fork computes several epochs as one
- [3062](3062-several-pending-requests.md) Several requests may be pending
- [3070](3070-a-review-of-forks.md) A review of forks: sinks, floods and requests
- [3080](3080-what-a-checkpoint-costs.md) What a checkpoint costs
- [3081](3081-what-a-successor-waits-for.md) What a successor waits for
- [3082](3082-a-joiner-takes-a-place.md) A joiner takes the place of a worker that goes
- [3100](3100-a-join-keeps-logs.md) A join keeps its rows in logs that are their own journal
- [3101](3101-dimensions-first.md) Dimensions without declared keys are joined to each other first
- [3110](3110-a-directory-for-facts-that-retract.md) Facts that may be retracted fill shards too, and a directory finds them
- [3111](3111-a-review-of-the-general-operators.md) A review of the general operators, and why guessed keys were withdrawn
- [3120](3120-frontiers-and-sweeps.md) One analysis of frontiers, and one sweep that forgets
- [3121](3121-event-time.md) As-of joins, histories, closed windows and expiry
- [3122](3122-a-courier-that-runs-for-ever.md) A Courier that runs for ever
- [3130](3130-histories-outlast-stops.md) A history outlasts a stop, and what a review of forgetting, bundles and rests found
- [3140](3140-schemas-and-swaps.md) Schemas, and a swap that keeps the screens
- [3141](3141-constraints-come-before-the-log.md) Defaults and checks come before the log
- [3142](3142-sources-for-production.md) Sources that an administrator accepts
- [3150](3150-a-review-of-schemas-grants-and-sources.md) A review of schemas, grants and sources
- [3160](3160-bundles.md) Old batches are gathered into bundles, and keep their epochs
- [3161](3161-a-quiet-cluster-rests.md) A quiet cluster rests
- [3162](3162-two-errors-that-differed.md) Two errors that differed from PostgreSQL's
- [3163](3163-the-swap-file-stays-again.md) A second attempt to delete the swap file
- [3170](3170-twenty-four-workers-on-idle-cores.md) Twenty-four workers on idle cores
- [3200](3200-tests-that-fail-by-chance.md) Tests that fail by chance
- [3210](3210-a-seed-is-the-same-run-on-the-real-engine.md) A seed is the same run on the real engine too
- [3220](3220-one-measure-for-twins.md) One measure makes twins and ends them
- [3221](3221-costly-moves-take-turns.md) Costly moves take turns
- [3240](3240-a-large-pool-spreads-its-state-further.md) A large pool spreads its state further
- [3241](3241-three-operators-that-held-up-one-member.md) Three operators that held up one member
- [3242](3242-a-kernels-fuel.md) A kernel's fuel lasted a tenth of a second
- [3260](3260-whole-vnodes-are-copied-in-portions.md) Whole vnodes are copied in portions, between stages
- [3261](3261-what-an-event-costs-late-in-a-run.md) What an event costs late in a run, and why a shard counts its copies
- [3280](3280-a-sink-sends-every-saved-epoch.md) A sink sends every epoch that any team has saved
- [3281](3281-histories-and-labels.md) A replacement over a history, and an enum's order
- [3282](3282-proxies-retention-and-tokens.md) A proxy's limit, a topic's retention, and tokens for sinks
- [3290](3290-a-review-of-the-mended-losses.md) A review of the mended losses
- [3300](3300-the-promises-of-the-new-features.md) The promises of the new features, and one wrong answer
- [3301](3301-unwritten-blocks-hide-the-overhead.md) Unwritten blocks hide the heap's overhead
- [3310](3310-benchmarks-before-the-first-release.md) Benchmarks before the first release
- [3311](3311-the-first-release-against-cells-and-early-epochs.md) The first release against cells and early epochs
- [3312](3312-changes-before-the-first-release.md) Changes before the first release
- [3313](3313-a-manual-of-the-present.md) A manual of the present
- [3320](3320-the-full-run-with-teams-and-twins.md) The full run with teams and twins
- [3321](3321-runs-on-many-machines-before-the-first-release.md) Runs on many machines before the first release
- [3340](3340-vnodes-move-in-bundles.md) Vnodes move in bundles
- [3341](3341-a-congested-store.md) A congested store
- [3350](3350-a-review-of-portions-bundles-and-wider-placements.md) A review of portions, bundles and wider placements
- [3360](3360-format-4.md) Format 4, and an import from two formats
- [3361](3361-an-old-backup-was-refused.md) A backup of an earlier format was refused after an interrupted one
- [3362](3362-a-shortened-log-could-not-be-restored.md) No command opened a store that had lost the end of its log
- [3363](3363-the-rust-client-took-two-zeros-for-one-row.md) The Rust client took 0.0 and -0.0 for one row
- [3364](3364-the-promise-check-did-not-start.md) The promise check did not start as its README shows it
- [3365](3365-a-standby-went-on-from-an-older-copy.md) A standby went on from an older copy of the store
- [3366](3366-another-cluster-deleted-the-bookmark.md) Another cluster's worker deleted a coordinator's bookmark
- [3367](3367-up-ended-beside-an-added-worker.md) `freshet up` ended its cluster if a worker had been added by hand
- [3368](3368-ci-runs-the-mended-cases.md) CI runs the cases of mended bugs
- [3369](3369-what-the-fixes-cost-in-throughput.md) What the first fixes cost in throughput
- [3370](3370-an-upgraded-table-learned-from-skipped-records.md) An upgraded table learned from records that it had skipped
- [3371](3371-a-key-of-several-columns-was-not-compared.md) A Kafka key of several columns was not compared with its row
- [3372](3372-a-deleted-row-came-back-with-a-null.md) A deleted row came back with a NULL
- [3373](3373-outdated-views-are-built-again.md) Outdated views are built again without being asked
- [3374](3374-stopped-tables-are-tested-in-the-real-mode.md) Stopped tables are tested in the real mode
- [3375](3375-jdbc-read-values-under-old-columns.md) JDBC read values under old columns
- [3376](3376-two-kinds-of-outdated-view-were-not-named.md) Two kinds of outdated view were not named
- [3377](3377-a-backslash-dropped-a-where-clause.md) A backslash dropped a WHERE clause
- [3378](3378-an-empty-array-became-a-text.md) An empty array became a text
- [3379](3379-a-filter-of-none-matched-its-name.md) A filter of None matched its name
- [3380](3380-clients-never-got-a-slow-snapshot.md) Clients never got a slow snapshot
- [3381](3381-a-relative-path-lost-its-partition.md) A relative path lost its partition
- [3382](3382-five-faults-in-the-comparison-of-kafka-keys.md) Five faults in the comparison of Kafka keys
- [3383](3383-a-soft-delete-hid-a-cascade.md) A soft delete hid a cascade
- [3384](3384-one-now-still-costs-rows-by-a-detour.md) One now() still costs rows by a detour
- [3385](3385-a-refused-replacement-has-two-codes.md) A refused replacement has two codes
- [3386](3386-one-rule-for-now-in-keys.md) One rule for now() in keys
- [3387](3387-a-token-expired-before-its-page-had-loaded.md) A token expired before its page had loaded
- [3388](3388-seven-faults-where-requests-meet-ddl.md) Seven faults where requests meet DDL, expiry and ignored clauses
- [3389](3389-drops-send-a-sound-fork-back.md) Drops of other tables send a sound fork back
- [3390](3390-an-unnamed-claim-mixed-rows.md) An unnamed claim mixed two sets of rows
- [3391](3391-a-client-made-a-short-key-from-now.md) A client made a short key from now()
- [3392](3392-a-lost-right-was-called-a-failed-view.md) A lost right was called a failed view
- [3393](3393-a-page-broke-ties-in-two-ways.md) A page broke ties in two ways
- [3394](3394-a-policy-read-a-dropped-tables-namesake.md) A policy read a dropped table's namesake
- [3395](3395-current-user-was-the-token-only-in-a-policy.md) current_user was the token only in a policy
- [3396](3396-two-wrong-rows-across-an-upgrade.md) Two wrong rows across an upgrade
- [3397](3397-three-ways-in-which-a-policy-hid-the-wrong-rows.md) Three ways in which a policy hid the wrong rows
- [3398](3398-a-hung-store-filled-a-gateway.md) A hung store filled a gateway
- [3399](3399-a-backup-passed-over-the-coordinators-note.md) A backup passed over the coordinator's note
- [3400](3400-a-ring-knows-which-epochs-a-fork-has-skipped.md) A ring knows which epochs a fork has skipped
- [3401](3401-a-recall-waits-for-no-team-that-is-behind.md) A recall waits for no team that is behind
- [3402](3402-a-query-sees-every-answered-statement.md) A query sees every answered statement
- [3403](3403-names-are-bound-in-the-catalog-of-the-epoch.md) Names are bound in the catalog of the epoch that is read
- [3404](3404-an-epoch-says-whether-the-cluster-may-rest-after-it.md) An epoch says whether the cluster may rest after it
- [3405](3405-a-new-cluster-numbers-its-epochs-from-the-clock.md) A new cluster numbers its epochs from the clock
- [3406](3406-a-delta-needs-the-same-row-filter.md) A delta needs the same row filter
- [3407](3407-replicas-that-disagree-stop-their-view.md) Replicas that disagree stop their view
- [3450](3450-a-stop-dropped-events-that-screens-had-shown.md) A stop dropped events that screens had shown
- [3451](3451-a-pools-outage-discarded-its-backlogs.md) A pool's outage discarded its sinks' backlogs
- [3452](3452-one-views-gap-netted-all-views-of-a-sink.md) One view's gap netted all views of a sink
- [3453](3453-a-sink-netted-epochs-in-silence.md) A sink netted epochs in silence
- [3454](3454-a-sink-without-a-snapshot-skipped-later-rows.md) A sink without a snapshot skipped later rows
- [3455](3455-a-sink-switched-views-one-epoch-late.md) A sink switched to a new view one epoch late
- [3456](3456-a-restore-undid-a-sinks-resume.md) A restore undid a sink's `RESUME`
- [3457](3457-a-dead-pool-suspended-max-backlog.md) A dead pool suspended `max_backlog`
- [3458](3458-a-sinks-statement-multiplied-forks.md) A sink's statement multiplied forks
- [3460](3460-a-sink-guessed-which-rows-had-failed.md) A sink guessed which rows had failed
- [3461](3461-a-sink-passed-over-another-pools-epochs.md) A sink passed over epochs that another pool had shown
- [3462](3462-three-checks-of-sinks-had-become-looser.md) Three checks of sinks had become looser
- [3500](3500-a-sink-proves-whose-rows-it-deletes.md) A sink proves whose rows it deletes
- [3501](3501-a-rewrite-asks-before-it-deletes.md) A rewrite asks before it deletes
- [3502](3502-an-appending-sink-vouches-for-no-rows.md) A sink that only added rows vouches for no others
- [3503](3503-a-sink-notices-a-replaced-table.md) A sink notices a replaced table
- [3504](3504-a-sink-refuses-unlogged-tables.md) A sink refuses unlogged tables
- [3505](3505-a-text-key-has-two-spellings.md) A key in a text column has two spellings
- [3506](3506-a-sink-notices-a-replaced-topic.md) A sink notices a replaced topic
- [3507](3507-a-rewrite-deletes-only-stale-keys.md) A rewrite deletes only stale keys
- [3508](3508-a-key-stays-in-its-partition.md) A key stays in its partition
- [3509](3509-an-avro-key-stays-in-its-partition.md) An Avro key stays in its partition
- [3510](3510-two-spellings-of-one-destination.md) Two spellings of one destination
- [3511](3511-parquet-drafts-are-hidden.md) Parquet drafts are hidden
- [3512](3512-batches-fit-the-topics-limit.md) Batches fit the topic's limit
- [3513](3513-a-slow-bucket-gets-its-file.md) A slow bucket gets its file
- [3514](3514-a-sink-that-panics-says-so.md) A sink that panics says so
- [3515](3515-only-a-gateway-settles-a-batch.md) Only a gateway's own reply settles a batch
- [3516](3516-a-proxys-500-doubled-a-load.md) A proxy's 500 doubled a named load
- [3517](3517-a-batch-may-have-an-id.md) A batch may have an id
- [3518](3518-a-named-load-knows-its-schema.md) A named load knows its table's schema
- [3519](3519-a-null-partition-is-null.md) A NULL partition is NULL
- [3520](3520-producers-finish-on-slow-links.md) Producers finish on slow links
- [3521](3521-a-slow-loop-skips-ahead.md) A slow loop skips ahead
- [3522](3522-python-sends-nan.md) Python sends NaN
- [3523](3523-a-receipt-from-a-lost-epoch.md) A receipt from a lost epoch
- [3524](3524-the-later-run-keeps-the-destination.md) The later run keeps the destination
- [3525](3525-a-caseless-key-merges-rows.md) A caseless key merges rows
- [3526](3526-a-hooks-old-rows-stay-old.md) A hook's old rows stay old
- [3527](3527-no-json-value-ends-a-subscriber.md) No JSON value ends a subscriber
- [3528](3528-a-browsers-repeat-does-not-run.md) A browser's repeat of a statement does not run
- [3529](3529-a-wider-type-alters-no-value.md) A wider type alters no value
- [3530](3530-a-renewed-token-keeps-its-views.md) A renewed token keeps its views
- [3531](3531-two-first-sinks-take-turns.md) Two first sinks take turns
- [3532](3532-a-rewrite-deleted-respelled-keys.md) A rewrite deleted respelled keys
- [3533](3533-a-snapshot-cascaded-to-users-rows.md) A snapshot cascaded to the user's rows
- [3534](3534-a-rule-stopped-a-sink.md) A rule stopped a sink
- [3535](3535-a-wider-column-stopped-a-sink.md) A wider column stopped a sink
- [3536](3536-a-view-hid-an-emptied-table.md) A view hid an emptied table
- [3537](3537-an-old-receipt-still-proves-nothing.md) An old receipt still proves nothing
- [3550](3550-kafka-keys-were-guessed-one-at-a-time.md) Kafka keys were guessed one at a time
- [3551](3551-a-foreign-key-deleted-a-row.md) The tombstone of a customer deleted an order
- [3552](3552-latest-skipped-records.md) `kafka_start = 'latest'` skipped records that were sent after the reply
- [3553](3553-a-new-table-raced-the-retention.md) A new Kafka table raced its topic's retention
- [3554](3554-another-protobuf-message-was-read-as-a-row.md) Another Protobuf message was read as a row
- [3555](3555-an-unavailable-value-became-null.md) Debezium's unavailable value became NULL
- [3556](3556-a-truncated-source-looked-fresh.md) A truncated source looked fresh
- [3557](3557-some-schemas-got-decimals-rounded.md) Some schemas got decimals and times rounded
- [3558](3558-a-source-moved-to-other-data.md) A source could be moved to another registry or database
- [3559](3559-an-enum-label-stayed-after-a-rollback.md) An enum's label stayed after its renaming was undone
- [3560](3560-a-pending-detach-stalled-all-tables.md) A pending `DETACH` stalled all tables without a word
- [3561](3561-waiting-tables-kept-the-whole-log.md) Waiting tables kept all of PostgreSQL's log
- [3562](3562-a-table-was-accepted-and-never-read.md) A table was accepted although it could never be copied
- [3563](3563-incomplete-copies-were-read.md) Sinks and snapshots read what had not been copied
- [3564](3564-include-let-a-foreign-record-erase-a-row.md) `INCLUDE` let a foreign record erase a row
- [3565](3565-a-wider-tombstone-deleted-another-row.md) A tombstone with a wider key deleted another row
- [3566](3566-two-publications-split-transactions.md) Two publications at one URL split transactions
- [3567](3567-a-new-expiry-made-a-large-value-null.md) A new expiry made a large value NULL
- [3568](3568-a-foreign-object-key-deleted-a-row.md) A foreign key that had the column's name deleted a row
- [3575](3575-an-upgraded-table-refused-its-records.md) An upgraded Kafka table refused its records
- [3576](3576-quoted-uuid-keys-were-refused.md) Keys that were UUIDs in JSON were refused
- [3577](3577-a-sink-skipped-the-writes-during-a-copy.md) A sink without a snapshot skipped the writes during a copy
- [3578](3578-an-imported-sink-did-not-await-its-copy.md) An imported sink did not wait for its copy
- [3579](3579-a-policy-read-an-uncopied-column.md) A policy read an uncopied column as NULL
- [3600](3600-old-name-reads-moved-view.md) A token read a view under a name that it once had
- [3601](3601-insert-overwrites-hidden-row.md) A token replaced and deleted rows that its policy hid
- [3602](3602-policy-misses-own-writes.md) A policy's subquery did not see the transaction's own writes
- [3603](3603-wildcard-reaches-new-view.md) A wildcard reached a new view over a protected relation
- [3604](3604-commit-outlasts-its-right.md) A new policy did not refuse an open transaction's commit
- [3605](3605-first-write-takes-no-snapshot.md) A transaction that began with a write lost updates
- [3606](3606-lost-update-through-view.md) A token that read through a view lost updates
- [3607](3607-two-updates-both-commit.md) Two transactions that wrote one row both committed
- [3608](3608-update-revives-expired-row.md) An update brought an expired row back
- [3609](3609-swap-discards-history.md) A swap or two renames discarded a view's history
- [3610](3610-added-key-erases-matches.md) `ADD PRIMARY KEY` erased the matches of an as-of join
- [3611](3611-unchanged-copy-cannot-be-replaced.md) A copy could not be replaced by its own text
- [3612](3612-ddl-moves-snapshot.md) Any DDL moved a snapshot's views to the newest epoch
- [3613](3613-snapshot-reads-replaced-plain-view.md) A snapshot read a plain view that had been replaced
- [3614](3614-fork-breaks-repeatable-read.md) A fork failed most snapshots
- [3615](3615-default-now-is-after-now.md) A statement had two values of `now()`
- [3616](3616-own-row-past-its-expiry.md) A transaction saw its own row past its expiry
- [3617](3617-on-conflict-skips-checks.md) `ON CONFLICT` did not test the proposed row
- [3618](3618-prepared-select-swaps-columns.md) A prepared query gave values under the wrong names
- [3619](3619-surplus-parameter-is-ignored.md) A surplus parameter was ignored
- [3620](3620-cursor-shows-rolled-back-rows.md) A cursor showed rows that were rolled back
- [3621](3621-revoked-token-gets-403.md) A revoked token got 403
- [3622](3622-default-now-overwrites-other-inserts.md) Inserts with `DEFAULT now()` in their key replaced each other
- [3623](3623-stream-outlasts-grant-of-withheld-view.md) A stream outlasted the grant of a withheld view
- [3624](3624-grant-of-withheld-view-cannot-be-revoked.md) The grant of a withheld view could not be revoked
- [3625](3625-reload-opens-withheld-view.md) Reloading a table opened the withheld views over it
- [3626](3626-two-renames-of-plain-views-discard-history.md) Two renames of plain views discarded a history
- [3627](3627-two-schema-renames-discard-history.md) Two renames of schemas discarded a history
- [3628](3628-swap-to-plain-view-discards-history.md) A swap to a plain view discarded a history
- [3629](3629-live-query-over-claims-mixes-rows.md) A live query over the claims mixed the rows of two JWTs
- [3630](3630-resume-from-select-mixes-rows.md) Following from a `SELECT` mixed the rows of two JWTs
- [3631](3631-one-now-for-a-write-and-its-defaults-was-undone.md) One `now()` for a write and its defaults was undone
- [3650](3650-a-series-took-a-missing-columns-frontier.md) A series over a join took the frontier of a missing column
- [3651](3651-local-days-are-not-in-order.md) Local days are not in order
- [3652](3652-a-frame-of-days-missed-rows.md) A frame of days missed rows where the clocks change
- [3653](3653-a-subquerys-difference-went-by-local-days.md) A subquery's difference of times went by local days
- [3654](3654-an-unequal-bound-dropped-a-pane.md) An unequal bound dropped a whole pane
- [3655](3655-nullif-moved-a-skipped-time.md) `nullif` moved a time that the clocks skip
- [3656](3656-a-posix-zone-missed-a-change-at-the-new-year.md) A POSIX zone missed a change at the New Year
- [3657](3657-a-start-with-wrong-clocks-deleted-retained-rows.md) A start with wrong clocks deleted retained rows
- [3658](3658-a-future-row-made-a-replay-late.md) A row from the future made a replay late
- [3659](3659-an-imported-view-kept-its-faults.md) An imported view kept its faults, even when it was replaced
- [3660](3660-an-imported-alias-became-an-as-of-join.md) An imported alias became an as-of join
- [3661](3661-a-failing-constant-beside-null-is-left-open.md) SQL leaves a failing constant beside a NULL open
- [3662](3662-a-null-time-failed-for-its-zone.md) A NULL time failed for its zone
- [3700](3700-repeated-migration-erases-update.md) A repeated migration erased an update
- [3701](3701-transaction-with-ddl-passes-new-check.md) A transaction with DDL passed a new check
- [3702](3702-truncate-before-copy-loses-batch.md) A TRUNCATE before the copy lost a batch
- [3703](3703-truncating-transaction-archives-empty-view.md) A truncating transaction saved an empty view
- [3704](3704-reordered-plain-view-leaves-readers-wrong.md) A reordered plain view left its readers wrong
- [3705](3705-failed-move-commits-its-writes.md) A failed move committed its transaction's writes
- [3706](3706-reply-names-later-epoch-than-its-rows.md) A reply named a later epoch than its rows
- [3707](3707-failing-last-query-leaves-writes.md) A failing last query left the request's writes
- [3708](3708-resumed-subscribe-follows-namesake.md) A resumed SUBSCRIBE followed a namesake
- [3709](3709-history-ignores-own-transaction.md) A history ignored its own transaction
- [3710](3710-new-history-beside-replacement-panics.md) A new history beside a replacement made workers panic
- [3711](3711-swap-with-drop-ends-subscriptions.md) A swap with a drop ended subscriptions
- [3712](3712-failed-query-keeps-its-set.md) A failed query kept its SET
- [3713](3713-late-isolation-level-loses-update.md) A late isolation level lost an update
- [3714](3714-subscribe-takes-column-for-text.md) SUBSCRIBE took a column for a text
- [3715](3715-copy-out-has-generated-column.md) COPY TO had the generated columns
- [3716](3716-token-named-dots-cannot-be-revoked.md) A token named with dots could not be revoked
- [3717](3717-sql-file-with-byte-order-mark-fails.md) A file with a byte order mark was a syntax error
- [3750](3750-a-drop-in-a-fork-froze-backfills.md) Dropping a view that spun froze all later backfills
- [3751](3751-ddl-waits-for-a-fork-in-one-place.md) Statements waited for a fork without an answer
- [3752](3752-policies-and-corrections-waited-for-a-spinner.md) A policy or a correction waited for a replacement that spun
- [3753](3753-a-cheap-replacement-of-a-spinner-failed.md) The cheap replacement of a view that spun failed
- [3754](3754-a-fork-waited-for-its-parents-backfill.md) A fork's views waited for its parent's backfill
- [3755](3755-a-forked-view-stopped-its-kernels-older-views.md) A new view that was forked off stopped the older views of its kernel
- [3756](3756-an-unused-pool-made-and-ended-twins-for-ever.md) A pool without views made and ended twins for ever
- [3757](3757-a-kernel-gives-back-its-disk.md) A kernel that filled the disk got the wrong view stopped
- [3758](3758-a-retired-lookup-doubled-a-kernels-state.md) A lookup that came and went doubled its kernel's state each time
- [3759](3759-every-state-names-what-it-waits-for.md) A team that was not healthy did not say why
- [3760](3760-a-sink-waited-for-a-replaced-spinner.md) A sink waited for an hour for a replaced view that spun
- [3761](3761-resume-blamed-a-running-view.md) `RESUME` took a running view for stopped
- [3762](3762-an-older-catalog-saw-a-false-stop.md) An older catalog could see a stop that there was not
- [3763](3763-a-stranded-view-stayed-stopped.md) A view that was to share a spinner's state could stay stopped
- [3764](3764-three-faults-beside-forks-that-stand.md) Three faults beside forks that still stand
- [3800](3800-state-is-collected-by-its-author.md) One stuck replica kept every team's old checkpoints
- [3801](3801-unfinished-checkpoints-filled-the-reserve.md) Checkpoints that never ended kept the room that a `DROP` needed
- [3802](3802-a-small-chain-kept-large-checkpoints.md) A small chain kept dozens of large checkpoints
- [3803](3803-a-slow-backup-never-read-the-log.md) A slow backup never got past the log
- [3804](3804-batches-left-the-store-by-epochs.md) Batches waited for epochs that never came
- [3805](3805-the-log-kept-the-inodes.md) After a `DROP`, a resting cluster kept the inodes
- [3806](3806-a-resting-leader-missed-an-older-copy.md) A resting leader did not notice an older copy of its store
- [3807](3807-a-sink-kept-the-cluster-awake.md) A sink kept the cluster awake
- [3808](3808-tables-shared-segments.md) An expired batch stayed beside another table's
- [3809](3809-a-new-gateway-needed-a-write.md) A gateway that started while the store took no writes served nothing
- [3810](3810-a-resting-kernel-erased-nothing.md) A resting kernel kept the columns of expired rows
- [3811](3811-a-dead-pool-kept-the-log-for-an-hour.md) A dead pool kept all batches for an hour
- [3812](3812-an-overtaken-backup-reported-a-loss.md) A backup that another had overtaken said that an object was missing
- [3813](3813-what-grows-in-a-soak.md) What grows in a soak
- [3850](3850-a-flood-stopped-a-forked-view.md) A flood stopped a forked view
- [3851](3851-early-deaths-never-stopped-a-view.md) Early deaths never stopped a view
- [3852](3852-slow-workers-restarted-a-large-epoch.md) Slow workers restarted a large epoch
- [3853](3853-threads-paged-at-once-in-small-steps.md) Threads paged at once in small steps
- [3854](3854-views-that-swap-held-their-pool-up.md) Views that swap held their pool up
- [3855](3855-four-faults-of-the-forks-rations.md) Four faults of the forks' rations
- [3856](3856-a-twin-that-was-no-cover-counted-as-one.md) A twin that was no cover counted as one
- [3857](3857-a-fork-starved-beside-other-programs.md) A fork starved beside other programs
- [3900](3900-a-sink-counts-what-its-foreign-keys-have-done.md) A sink counts what its foreign keys have done
- [3901](3901-a-change-of-type-altered-a-sinks-rows.md) A change of type altered a sink's rows
- [3902](3902-a-sink-sends-the-certain-events-of-an-error.md) A sink sends the certain events of an error
- [3903](3903-an-error-during-an-upgrade-held-a-sink.md) An error during an upgrade held a sink
- [3904](3904-a-one-row-view-deleted-users-rows.md) A view of one row deleted the user's rows
- [3905](3905-an-appending-sink-had-its-values-rounded.md) An appending sink had its values rounded
- [3906](3906-values-that-postgresql-cannot-store.md) Values that PostgreSQL can't store
- [3907](3907-one-key-has-one-partition.md) One key has one partition
- [3908](3908-a-backlog-needs-no-disk.md) A backlog needs no disk
- [3909](3909-max-lag-spares-a-view-that-another-pool-shows.md) `max_lag` spares a sink's view that another pool shows
- [3910](3910-what-sinks-still-leave-out.md) What sinks still leave out, and how they are checked
- [3911](3911-what-a-test-of-the-sinks-fixes-found.md) What a test of the sinks' fixes found
- [3950](3950-a-transaction-has-one-now.md) A transaction has one `now()`
- [3951](3951-a-reply-disowns-an-epoch-whose-rows-it-lacks.md) A reply disowns an epoch whose rows it does not have
- [3952](3952-a-select-over-claims-and-a-jwt-without-a-subject.md) Two more ways to resume with other claims
- [3953](3953-a-cursor-from-the-future-is-another-clusters.md) A cursor that is ahead is another cluster's
- [3954](3954-a-resumed-query-followed-a-namesake.md) A resumed query followed a namesake
- [3955](3955-a-plain-view-took-a-renamed-views-name.md) A plain view took a renamed view's name without its history
- [3956](3956-a-posix-zone-in-a-text.md) A POSIX zone in a text was an hour off at the New Year
- [3957](3957-nested-nullif-doubled.md) Nested `nullif` and chains of arrays doubled a plan
- [3958](3958-the-past-was-refused-after-a-write.md) The past was refused after a write
- [3959](3959-a-second-archiver-lost-rows.md) A second archiver lost rows
- [3960](3960-a-snapshot-wrote-to-a-replaced-table.md) A snapshot wrote to a replaced table, and read a replaced column
- [3961](3961-a-snapshot-had-an-earlier-now.md) A snapshot had an earlier epoch's `now()`
- [3962](3962-a-window-closed-within-a-snapshot.md) A window closed within a snapshot
- [3963](3963-a-new-column-failed-a-running-query.md) A new column failed a running query
- [3964](3964-a-gateway-went-by-its-own-clock.md) A gateway went by its own clock
- [3965](3965-a-resting-cluster-sent-no-wanted-snapshot.md) A resting cluster sent no wanted snapshot
- [3966](3966-a-resumer-was-told-too-small-a-lag.md) A resumer was told too small a lag
- [3967](3967-three-small-differences-in-transactions.md) Three small differences in transactions
- [3968](3968-a-lone-query-is-no-longer-told-to-retry.md) A lone query is no longer told to try again
- [3969](3969-the-test-of-overtaken-queries-waited-for-a-lost-order.md) The test of overtaken queries waited for a lost order
- [3970](3970-twelve-finds-in-the-fixes-of-time-and-cursors.md) Twelve finds in the fixes of time and cursors
- [3971](3971-the-refusals-of-3970-had-gaps.md) The refusals of 3970 had gaps
- [4000](4000-an-old-backup-named-a-checkpoint-that-it-lacked.md) An old backup named a checkpoint that it lacked
- [4001](4001-a-clock-that-stood-still-outvoted-all.md) A clock that stood still outvoted all others
- [4002](4002-a-backup-passed-a-shortened-log-as-whole.md) A backup passed a shortened log off as whole
- [4003](4003-a-backup-inside-the-store-wedged-it.md) A backup inside the store wedged the next coordinator
- [4004](4004-an-upgrade-converted-every-catalog-anew.md) An upgrade converted every recent catalog anew
- [4005](4005-a-secret-with-a-line-break.md) A Secret with a line break locked the administrator out
- [4006](4006-the-chart-wrote-a-million-as-a-float.md) The chart wrote a million as a float
- [4007](4007-a-named-load-did-not-resume-after-an-upgrade.md) A named load did not resume after an upgrade
- [4008](4008-downtime-held-an-idle-watermark-back.md) Downtime held an idle watermark back
- [4009](4009-a-load-did-not-say-that-it-left-no-checkpoint.md) A load did not say that it had left no checkpoint
- [4010](4010-dbts-threads-conflicted-over-a-reader.md) The threads of dbt conflicted over a reader
- [4011](4011-dbt-could-not-rename-a-guarded-column.md) dbt could not rename a column that a policy or an index reads
- [4012](4012-dbt-loaded-an-unchanged-seed-again.md) dbt loaded an unchanged seed again
- [4013](4013-the-console-called-a-broken-cluster-healthy.md) The console called a broken cluster healthy
- [4014](4014-the-console-showed-wrong-names-and-texts.md) The console showed wrong names and texts
- [4050](4050-a-relayed-snapshot-goes-on-after-a-fault.md) A relayed snapshot goes on after a fault
- [4051](4051-a-large-delta-from-a-fork.md) A large delta from a fork
- [4052](4052-a-stop-is-told-to-one-who-was-away.md) A stop is told to a subscriber who was away
- [4053](4053-a-short-poll-in-a-stall.md) A short poll in a stall
- [4054](4054-a-restart-ended-a-live-query.md) A restart ended a live query
- [4055](4055-a-slow-reader-kept-the-room-for-wide-rows.md) A slow reader kept the room for wide rows
- [4056](4056-a-renewed-jwt-goes-on-with-a-delta.md) A renewed JWT goes on with a delta
- [4057](4057-what-stays-open-for-subscribers.md) What stays open for subscribers
- [4100](4100-one-row-stopped-a-sink-for-good.md) One row stopped a sink for good
- [4101](4101-a-sink-waited-at-keys-that-its-views-satisfied.md) A sink waited at keys that its views satisfied
- [4102](4102-a-view-vouches-for-an-old-receipt.md) A view vouches for an old receipt
- [4103](4103-triggers-did-not-run-as-for-other-writers.md) Triggers did not run as for other writers
- [4104](4104-dbt-dropped-a-readers-sink.md) dbt dropped a reader's sink, and made it anew
- [4105](4105-an-epoch-finished-while-its-stop-was-logged.md) An epoch finished while its stop was being logged
- [4106](4106-a-fork-nets-what-its-sink-has-sent.md) A fork nets what its sink has sent
- [4107](4107-a-resume-directly-after-a-stop.md) The simulator took a named gap for a silent one
- [4108](4108-what-a-sink-of-events-still-nets.md) What a sink of events still nets, and what a dead pool costs
- [4109](4109-a-keyed-sink-read-no-fork.md) A keyed sink to PostgreSQL read no fork
- [4110](4110-what-a-test-of-these-fixes-found.md) What a test of the fixes 4100 to 4109 found
- [4150](4150-a-spinner-stayed-in-its-sources-fork.md) A spinner stayed in the fork of the view that it read
- [4151](4151-a-second-spinner-held-a-sink.md) A view that spun held the sink of its replaced reader
- [4152](4152-the-simulators-clients-dawdled.md) The simulator's clients went on making trouble after the storm
- [4153](4153-an-explosion-seemed-to-advance.md) An exploding join seemed to advance
- [4154](4154-a-fork-stranded-a-newer-view.md) The fork of a kernel's views stopped a newer view
- [4155](4155-deaths-far-below-the-budget.md) Three deaths far below `--memory` stopped a sound view
- [4156](4156-the-33rd-costly-view-is-stopped.md) The 33rd costly view is still stopped
- [4157](4157-a-crowded-machine-hid-a-slow-worker.md) A crowded machine hid a worker that was being stopped
- [4158](4158-a-lighter-table-kept-its-team.md) A lighter table kept the team that a heavier one deserved
- [4159](4159-held-batches-entered-a-history-late.md) A stopped table's batches entered its history late
- [4160](4160-what-each-late-result-needs.md) What each of the late results needs
- [4161](4161-a-cut-off-resume-left-its-view-stopped.md) A `RESUME` that was cut off left its view stopped
- [4162](4162-a-stopped-tables-stale-rows-enter-its-history.md) A stopped table's stale rows still enter its history
- [4200](4200-what-grew-in-the-soak.md) What grew in the soak
- [4201](4201-a-closed-team-that-was-stuck.md) A closed team that was stuck kept its thread and memory
- [4202](4202-automatic-indexes-had-no-limit.md) Automatic indexes had no limit
- [4203](4203-a-backup-did-not-read-the-note.md) A backup did not read the note of the log's end
- [4204](4204-a-clone-made-in-an-outage.md) A gateway on a clone that was made in an outage read from the original
- [4205](4205-wide-rows-passed-a-workers-memory.md) Wide rows passed a worker's memory
- [4206](4206-what-the-other-issues-of-memory-need.md) What the other known issues of memory and the store need
- [4250](4250-a-refused-update-left-an-outdated-value.md) A refused update left an outdated large value
- [4251](4251-imported-publications-split-transactions.md) Imported tables with two publications still split transactions
- [4252](4252-a-folded-number-was-not-noticed.md) A number that format 2 had folded was not noticed
- [4253](4253-an-outdated-view-over-a-retention-stays.md) An outdated view over a retention can't be made right
- [4254](4254-an-expiry-cannot-outlast-wrong-clocks.md) An expiry can't outlast a start with wrong clocks
- [4255](4255-named-producers-and-their-namesakes.md) Named producers, their children and their namesakes
- [4256](4256-dbt-reloaded-seeds-with-declared-types.md) dbt loaded unchanged seeds with declared types again
- [4257](4257-a-published-table-needs-its-identity.md) PostgreSQL refuses updates of a published table without an identity
- [4258](4258-known-issues-that-are-limits.md) Known issues that are limits
- [4259](4259-a-refused-batch-shifted-a-replay.md) A refused batch shifted a replay, or cost the next batch
- [4260](4260-three-values-changed-on-their-way-from-kafka.md) Three kinds of value changed on their way from Kafka
- [4300](4300-tests-that-had-to-beat-a-clock.md) Tests that had to beat a clock
- [4400](4400-a-stopped-table-keeps-its-own-time.md) A stopped table keeps its own time
- [4401](4401-why-a-sinks-pool-still-stops-its-view-alone.md) Why a sink's pool still stops its view alone
- [4450](4450-a-column-that-was-added-again-stayed-null.md) A sink's column that was added again stayed NULL
- [4451](4451-a-filtered-view-kept-deleted-rows.md) A filtered view kept a sink's deleted rows
- [4452](4452-where-postgresql-still-makes-a-sink-wait.md) Where PostgreSQL still makes a sink wait
- [4453](4453-refusals-that-name-no-row.md) Refused records that name no row
- [4454](4454-what-a-number-cannot-tell-of-a-batch.md) What a number can't tell of a batch
- [4455](4455-a-replay-went-on-at-a-number-in-doubt.md) A replay went on at a number in doubt
- [4456](4456-what-a-test-of-these-fixes-found.md) What a test of the fixes 4450 to 4455 found
- [4460](4460-a-users-row-passed-for-a-hidden-one.md) A user's row passed for one that her view hid
- [4461](4461-a-column-was-replaced-behind-a-view.md) A column that was replaced behind a view stayed NULL
- [4500](4500-cases-that-failed-on-slow-cores.md) Cases that failed on slow cores
- [4501](4501-a-thread-for-each-entry-of-the-log.md) A thread for each entry of the log
- [4550](4550-the-last-check.md) The last check
- [4600](4600-what-the-fixes-cost.md) What the fixes cost in speed, availability and formats
- [4601](4601-a-worker-was-put-out-and-taken-back-at-once.md) A worker was put out and taken back at once
- [4602](4602-no-cursor-got-through-the-faults.md) No cursor got through a scenario's faults
- [4603](4603-an-aborted-worker-died-before-it-started-afresh.md) An aborted worker died before it started afresh
- [4900](4900-one-list-of-open-bugs.md) One list of open bugs, and promises without conditions
- [5000](5000-format-5.md) Format 5, and an import from three formats
- [5001](5001-what-an-import-cannot-mend.md) What an import can't mend, it refuses
- [5002](5002-a-query-reads-the-padding-too.md) A query reads a `bpchar`'s padding, as its view does
- [5010](5010-a-new-sink-sent-outdated-rows.md) A new sink sent an outdated view's rows
- [5020](5020-five-ways-to-misread-a-kafka-record.md) Five ways to misread a Kafka record
- [5021](5021-a-replay-proves-itself.md) A replay proves itself by a running hash
- [5022](5022-a-table-in-doubt-keeps-no-value.md) A table in doubt keeps no value
- [5030](5030-a-replay-that-ends-unproven-fails.md) A replay that ends unproven fails
- [5031](5031-a-reader-outlived-the-end-of-a-doubt.md) A reader outlived the end of a doubt
- [5040](5040-an-insert-of-an-existing-key-fails.md) An `INSERT` of an existing key fails
- [5050](5050-testing-the-check-of-inserted-keys.md) Testing the check of inserted keys
- [5060](5060-a-leap-pins-the-store.md) A leap pins the store, and one command replays it with the right times
- [5061](5061-an-expiry-changes-after-a-checkpoint.md) An expiry changes only after a checkpoint
- [5070](5070-what-a-pin-costs-and-what-it-misses.md) What a pin costs an ordinary restart, and what `set-time` misses
- [5080](5080-a-fork-replays-what-a-sink-is-owed.md) A fork replays what a sink is owed
- [5081](5081-a-webhooks-event-names-the-one-before-it.md) A webhook's event names the one before it
- [5082](5082-a-stuck-gateway-kept-its-sink.md) A stuck gateway kept its sink
- [5090](5090-another-pool-revived-a-sinks-view.md) Another pool revived a view that the sink's pool had stopped
- [5091](5091-handovers-reset-a-sinks-timers.md) Handovers reset a sink's timers
- [5100](5100-faults-of-whole-machines-that-last.md) Faults of whole machines that last
- [5101](5101-the-simulator-gets-costs.md) The simulator gets costs
- [5120](5120-guards-before-the-engine-changes.md) Six guards, before the engine changes
- [5140](5140-shapes-are-ewkb-and-our-own-trigonometry.md) Shapes are stored as EWKB, and measured with our own trigonometry
- [5141](5141-a-spatial-join-orders-its-rows-by-their-boxes.md) A spatial join orders its rows by their boxes
- [5150](5150-a-text-is-no-geometry-without-a-cast.md) A text is no geometry without a cast
- [5160](5160-one-queue-for-all-tests.md) One queue for all tests, and one build
- [5161](5161-a-name-that-went-with-its-schema.md) A name that went with its schema
- [5162](5162-what-the-first-whole-runs-found.md) What the first whole runs found
- [5163](5163-few-cases-repeat-a-test.md) Few cases repeat a test
- [5190](5190-where-the-time-goes-on-300-cores.md) Where the time goes on 300 cores
- [5191](5191-300-cores-with-shared-threads-and-the-planner.md) 300 cores with shared threads and the planner
- [5192](5192-old-against-new-on-24-cores.md) Old against new on 24 cores
- [5200](5200-any-thread-takes-any-task.md) Any thread takes any task
- [5220](5220-the-interval-with-the-least-lag.md) The epochs' interval is the one with the least lag
- [5221](5221-what-real-workers-add-to-the-engine.md) What real workers add to the engine's CPU time
- [5222](5222-later-epochs-follow-a-divided-one.md) Later epochs follow a divided one
- [5223](5223-the-order-of-stages.md) The oldest epoch still goes first
- [5224](5224-no-more-grids.md) The grid routes are gone
- [5240](5240-one-planner-places-the-work.md) One planner places the work
- [5260](5260-catching-up-without-redoing-work.md) Catching up without redoing work
- [5261](5261-successors-keep-copies.md) Successors keep copies, packed as far as they can unpack them in time
- [5262](5262-relays-in-place-of-frequent-checkpoints.md) Relays in place of frequent checkpoints
- [5263](5263-the-stores-requests.md) The store's requests
- [5280](5280-a-replay-is-a-scan-and-cells-are-gone.md) A replay is a scan, and cells are gone
- [5281](5281-appended-facts-are-indexed-in-segments.md) Appended facts are indexed in segments
- [5300](5300-tighter-tables.md) Tighter tables, which fill their holes again
- [5301](5301-what-an-aggregates-record-costs.md) What an aggregate's record costs, and why it is not half
- [5302](5302-two-cliffs-a-backfill-of-ranks-and-spellings-of-now.md) Two cliffs, a backfill of ranks and more spellings of `now()`
- [5320](5320-functions-are-inlined-and-versions-compared-by-workers.md) Functions are inlined, and versions are compared by the workers
- [5321](5321-the-nearest-are-a-spatial-join-with-a-reach.md) The nearest few are a spatial join with a reach
- [5322](5322-spatial-joins-forget-and-are-shared.md) Spatial joins forget, and are shared
- [5323](5323-live-maps-and-where-a-position-costs.md) Live maps, and what a position costs
- [5340](5340-an-index-is-sorted-in-each-vnode.md) An index is sorted in each of its vnodes
- [5341](5341-a-scan-keeps-only-what-passes.md) A shared scan keeps only the rows that pass a query's whole condition
- [5342](5342-ids-are-producer-sequences-and-migrations-are-transactions.md) Ids are producers' sequences, and migrations are transactions
- [5343](5343-runs-of-row-writes-are-bound-but-not-planned.md) A run of writes to single rows is bound, but not planned
- [5344](5344-ranges-are-learned-by-queries.md) The ranges of slices are learned by queries
- [5360](5360-ids-after-a-restore-and-in-upserts.md) Ids after a restore, and in upserts
- [5365](5365-a-solved-comparison-lost-its-guard.md) A comparison that was solved for `now()` lost its guard
- [5366](5366-a-forked-backfill-of-ranks-is-still-quadratic.md) A forked backfill of ranks is still quadratic
- [5370](5370-shared-threads-under-faults.md) Shared threads and long epochs under faults
- [5375](5375-a-rollback-that-differed-from-a-reload.md) A rollback that differed from a reload
- [5376](5376-old-blocks-after-an-upgrade.md) A kernel's old blocks after an upgrade
- [5380](5380-testing-functions-versions-and-maps.md) Testing functions, versions and maps
- [5385](5385-a-split-that-set-time-stops-has-saved-nothing.md) A split that `set-time` stops has saved nothing
- [5390](5390-unpacking-goes-by-the-unpacked-size.md) Unpacking goes by the unpacked size
- [5391](5391-which-guesses-bind-on-300-cores.md) Which of the guesses bind on 300 cores
- [5392](5392-two-faults-behind-one-flaky-case.md) Two faults behind one flaky case
- [5393](5393-narrow-teams-on-300-cores.md) Narrow teams on 300 cores
- [5400](5400-one-pool-of-threads-for-each-process.md) One pool of threads and one speed for each process
- [5401](5401-a-swapping-worker-keeps-its-heartbeat.md) A swapping worker keeps its heartbeat
- [5420](5420-cheaper-barriers-and-not-fewer.md) Cheaper barriers, and not fewer
- [5440](5440-readers-stay-in-their-lanes.md) A kernel's readers stay in their lanes
- [5441](5441-a-small-operator-runs-in-few-lanes.md) A small operator runs in few lanes
- [5460](5460-leases-and-what-is-left-in-a-replay.md) Leases, and what is left in a replay
- [5461](5461-many-sums-share-their-cells.md) Many sums by one key share their cells
- [5462](5462-releases-are-trained.md) Releases are trained
- [5480](5480-no-step-as-large-as-the-state.md) No step as large as the state
- [5481](5481-what-else-sat-on-one-vnode.md) What else sat on one vnode, or cost as much as its state
- [5482](5482-one-entry-for-each-counted-value.md) One entry for each counted value, measured and not kept
- [5483](5483-a-vnode-returned-without-its-recent-changes.md) A vnode returned without its recent changes
- [5500](5500-narrow-teams-and-few-moves.md) Narrow teams, and few moves
- [5520](5520-a-review-of-relays.md) A review of relays
- [5521](5521-recovery-with-relays.md) What a fault costs with relays
- [5540](5540-maps-on-an-idle-machine.md) Maps on an idle machine
- [5541](5541-history-on-the-workers.md) One-off queries of history run on the workers
- [5542](5542-lists-recursion-and-percentiles.md) Watch lists, recursion and approximate percentiles
- [5560](5560-relays-and-a-full-store.md) Relays and a full store
- [5565](5565-review-of-the-pool-and-the-barriers.md) A review of the pool, the cheaper barriers, and reads of dead pools
- [5570](5570-a-test-of-lists-scans-and-recursion.md) An independent test of lists, scans, recursion and the spatial join
- [5575](5575-a-test-of-rankings-leases-and-tiles.md) An independent test of rankings, leases, tiles and moving values
- [5585](5585-a-test-of-the-planner-preloads-and-resuming.md) A test of the planner, of preloads and of resuming
- [5580](5580-a-trained-release-on-idle-cores.md) A trained release on idle cores
- [5581](5581-old-against-new-once-more.md) Old against new on 24 cores, once more
