# 3312: Changes before the first release

This was the changelog of `ee39a249`. It compares builds that were never released, so no user needs it in order to upgrade. It is also the only summary of the bugs that the pages from 0500 to 2499 describe one by one.

## The corrections since c444caf

Each bug has a page in [the journal](README.md), from 0500 on, with its cause and what its fix cost. The bugs that remain are [the known issues](../docs/reference/known-issues.md).

### Formats
- The log and the ledger record which workers were asked to drain, so that the order is repeated if it was lost.
- The catalog records whether a view's `numeric` has a declared precision, which decides the side that `JOIN .. USING` shows.
- A change of the catalog can reduce a running backfill, and the log records that.
- The number of a stage has 16 bits in messages between nodes, and a pool can have 1,024 stages in place of 256.
- The catalog records when each token was made, and when a view gave up each former name.
- A table's bare `bpchar`, and a materialized view's `char(n)` of several lengths, each have a second column without a name. The catalog records that, and the whole names of a table's columns that were cut.
- A table of Debezium's events has one more column, without a name, and its source has one more field and one more mark.
- In a row or a key, an empty `jsonb` array has other bytes, by which it sorts first. The catalog records that a column is a `name`, and plans have two more functions.
- A worker's heartbeat says what it is working for in a slow epoch, and the log records the newest catalog under which each pool has finished an epoch.
- There is a type for a plain `numeric`, with an encoding of its own. Sums of it are kept apart for each scale.
- The ledger records the time from which the epochs' numbers count.
- A gateway can ask the workers to keep one epoch's changes of a view.
- A question for a page of rows names a size, and a worker only announces a larger page.
- The log, and the epochs that gateways hear of, record a backfill for each pool.
- The ledger lists what is kept of stopped views. Builds, their steps, replayed inputs, the pools' rules and the catalog have fields for resuming those. No two epochs have the same time.
- The catalog records the places of a `timestamp(p)` or `time(p)` column and the length of a `varchar(n)`, and plans have three more functions.
- A format has a revision, which the store's marker and the handshake between nodes carry. Builds that define one format differently refuse each other's stores and nodes. `scripts/record-formats --renamed` keeps the revision.
- A bucket has one more object, `origin`, by which its copy at another endpoint is refused. A coordinator keeps one small file under `--cache`, and refuses a store whose log is shorter than it has written it.
- A sum of floats keeps one more count, and plans have two more functions and one more aggregate.
- The catalog records a request that is between two of its changes, and gateways tell the coordinator that they run one.
- The catalog's record of a request names the relations that its writes have read.
- The log records who last wrote each table, and a change of the catalog can depend on that.
- **Stores, backups and nodes of earlier builds are refused.** This build reads and writes only format 2. To move, make the tables and views in a new cluster, and load the data again.
- The name of every stored object but `cluster`, `identity` and `probe` ends with the cluster's id. Each log entry names the one before it.
- The catalog, the log's entries, the ledger, checkpoints and most messages between nodes have new fields. Late rows, errors, windows, `mode` and very long numbers in `jsonb` are stored differently.
- Kafka and PostgreSQL sources record their positions under new names.

### Statements
- No statement is planned any longer so that it fails for a subquery's row that no outer row asks for. Large ones get more room for that, and one that does not fit even so is refused with `statement_too_complex`.
- The select list and the `HAVING` of a lateral subquery with an aggregate, a limit or a window fail only for the outer rows that ask for them.
- An inner `JOIN .. USING` shows the right side's value where only that needs no conversion. Quoted constants and parameters in an `IN` list, and a parameter before it, get the types that PostgreSQL gives them.
- Planning no longer hangs if a join's key comes from many steps that each read a column twice.
- **The names of columns and aliases are cut to 63 bytes**, also for subscribers, so two columns must differ within those. Fields and filters may keep the whole name. The name that an index gets by default is shortened as in PostgreSQL. A relation's name can't be exactly the first 63 bytes of another's.
- A stored `char(n)` of several lengths keeps its spaces for `concat`, patterns and JSON. `pg_typeof` tells the kinds of text apart, and says `unknown` for a bare constant.
- A parameter's first use also gives it its type before `ANY (ARRAY[..])`, in a `UNION`, in `lag` and in `array_append`. One that has become a number or a date is stored in a text column as that value is printed.
- A parameter without a type that is used both as a text and as another type has its first use's type, also in a statement's description. The items of `ANY (ARRAY[..])` are one kind of text.
- A parameter without a type is the kind of text that its first use in PostgreSQL's order makes it, so its trailing spaces and its length count alike in all later uses. A long name that could mean either of two tables is refused with `42P09`.
- A parameter in parentheses gets its type as one without them does.
- A parameter before `BETWEEN` has the type of the first bound, and one before `ANY` that of the array's items, even if it has none. A subscriber's filter on a `name` is cut.
- A `name` is cut to 63 bytes, also in a column. An empty `jsonb` array sorts before every other value. `TABLE t` may follow `INSERT` and `WITH`.
- A mixture of kinds of text has the type of the first, so `coalesce(c, s)` of a `char(n)` and a `text` loses the trailing spaces of `s`, except where it is printed. A `char(n)` of several lengths keeps its padding through subqueries, groups and windows.
- A regular expression that ignores case takes only a character's upper and lower case for it.
- Errors count only for the outer rows that ask for them in subqueries of 90 joins, or nested 60 deep, too.
- A plain `numeric` keeps every digit and each value's own scale. Quotients, averages, variances, roots, logarithms and powers have the scale that PostgreSQL 15 gives them in place of 18 places, so `25 / 2.0` is `12.5000000000000000`. Products are exact.
  `CASE`, `coalesce`, `UNION` and arrays keep each number's scale, and a `numeric(38, 18)` is printed with all its places.
- A regular expression takes the longest match and divides it among its groups as PostgreSQL does, and classes such as `[[:alpha:]]` cover Unicode. `\d` matches only ASCII digits, and `\s` no longer matches a no-break space.
- A `timestamp(p)` or `time(p)` column rounds what is written to it. `concat`, `format`, `octet_length` and JSON see the padding of a `char(n)`, and of a `bpchar` parameter.
- A `varchar(n)` column drops the spaces beyond its length. Roots, logarithms and powers of a `numeric` have 18 right decimal places, and `to_char` prints only a float's reliable digits.
- `WITH TIES` keeps all items that a row yields. A series in the select list and a bare `VALUES` list keep their order. `ORDER BY` a row, the clauses after a query in parentheses, and `IN` and `ANY` with a `real` or a quoted number follow PostgreSQL.
- A recursive CTE, and one that is a `VALUES` list, keep the order of their rows.
- An overflow in a subquery's condition, and an error in its `FULL JOIN`, in its window with a range or in deeply nested subqueries, count only for the outer rows that ask.
- A request whose gateway dies between two changes of the catalog is undone or finished by another gateway. While a request is between two changes, other DDL than `DROP`, `RESUME` and `ALTER POOL` waits.
  A change of leader does not keep a failed request from being undone, and an undo never deletes a write that came while it ran, nor rows that a cancelled statement has moved,
  nor copies whose originals another client has dropped, deleted or overwritten.
  Nor does it drop what another client has made and `IF NOT EXISTS` only found.
- A query that reads no relation does not wait for the default pool while that has no worker.
- `UPDATE`, `DELETE`, `ON CONFLICT` and `INSERT .. SELECT` see every acknowledged write, and count once beside other writes. Updates of one row take turns, about ten a second. A conflict that a minute of retries can't settle is 40001, with nothing applied.
- A batch that was applied is answered as a duplicate when it is sent again, even if its table has changed since. So refusing a numbered batch takes as long as acknowledging one.
- `ROLLBACK` after a change is an error (2D000). A write that is cancelled too late is 40003. A request that fails after one of its statements took effect gets 409, and says how far it came.
- A failed HTTP script has its new tables, views, indexes, columns and names taken back, unless that would delete rows. One that drops, truncates or replaces something, then reads rows, and then drops or alters again is refused before it runs, and must be split.
- `ON CONFLICT DO UPDATE` refuses two rows with one key, and `DO NOTHING` keeps the first. `INSERT OR IGNORE`, `OVERWRITE` and a conflict target on an append-only table are refused.
- `REPEATABLE READ` is obeyed, or fails with 40001. Its snapshot lasts six hours, or until a worker joins, leaves or is short of memory. Workers hold undo records for that long.
  It keeps the rows that expire meanwhile, and fails once they have left the store. `now()` stands still in it, and a write that reads rows takes the snapshot too.
- Numbers and booleans in `params` are typed as literals, and a parameter keeps the type of its first use. `SET timezone = 'CET'` has summer time. `set_config` is refused where it might not be called.

### Answers
- An error in a subquery's rows counts only for the outer rows that ask for it, and `TRY` catches it. That includes the overflow of a number or a sum, and a step of 0 in a series. Such a subquery keeps more state.
- A `sum` of nothing but `-0` is `-0`. `json_object_agg(..) OVER ()` keeps the order of its input. A filter on a live query goes by the type of the query's column, not by its name.
- One view's overflow puts no other view in error, and a view's error survives a replan. `TRUNCATE` and `DROP TABLE` stop no view that shares operators. A new retention keeps the late rows.
- A relation that a query reads twice breaks its ties alike both times, as do the collecting aggregates of one query. Windows and `ARRAY(SELECT ..)` keep the order of their input.
- `GROUP BY`, `DISTINCT`, `UNION` and `mode` show an interval or a `jsonb` as a row has it. Medians of intervals are interpolated, covariances and whole powers are exact, and `RANGE` frames do not wrap.
- Outside UTC, a `timestamp` beside a `timestamptz` is read in the session's zone. `CASE` and `TRY` guard subqueries. Only an outer join makes a whole row NULL.
- A `char(n)` loses its trailing spaces and keeps its type, also in `CASE` and the functions of arrays, and `LIKE` sees it padded, as in PostgreSQL. Grouping keeps `-0`, and an offset may have seconds.
- A comment may follow an operator. `SIMILAR TO` reads classes in brackets. An array of arrays can't be cast, and `""` is no identifier.

### Changes of the catalog
- A `DROP TABLE` that comes just as a backfill of that table ends no longer makes other views wrong.
- If a view is dropped during its backfill, older views keep their plans where their new ones alone would need old batches. So that `DROP` gets past a damaged batch.
- A `CREATE .. IF NOT EXISTS` whose view has been built waits at most 60 s for its workers, and then gets status 503.
- Each pool has a backfill of its own, so one that stalls holds up no `CREATE` in another. A view in several pools can be read as soon as one has built it. An unrelated `CREATE` does not wait for a replacement or a script, and other DDL waits at most 30 s for a script whose gateway has died.
- A live query goes on, and resumes, across a rename of what it reads. It moves to any table or view that takes the old name. The catalog records such names.
- A rename that a failed script undoes leaves no former name, under which a token could resume.
- A table that follows PostgreSQL is copied again when a composite type in it changes, or an `enum` at any depth.
- A refused replacement, `TRUNCATE` or move has no effect, then or later. It fails with `replacement_failed` if another request changes what it would do. A move that comes with other DDL holds up all DDL during its backfill.
- `RESUME` rebuilds neither a running view nor a reader over a retention that it does not name. A request can't make a view of a table that it resumes.
- A dead pool holds up DDL only until its `max_lag`, and an outage of the cluster counts as at most 5 s of lag. A table that a pool without backpressure has stopped goes on taking batches.

### Stops and workers
- Survivors that have half of a pool's memory take its state over after 30 s, or at once from a worker whose disk has hung, even if they must swap. An epoch that was sealed for other workers, and does not fit, is tried in small steps before its table is stopped. `freshet drain` ends once its worker is gone, also if nobody could take its vnodes.
- A view over a retention that spins is stopped after about twice `--view-cpu-limit`, unless it gets through each batch within 16 s. It used to have a minute. It is also stopped if one batch makes two billion pairs with a join's stored rows.
- A `DROP` begins a slow epoch again only if the workers are busy with what was dropped, and not while they replay epochs from before the last change of the catalog.
- A small worker with many views needs about 50 MiB less before it swaps. `--cache-size` also counts what a worker no longer needs and has not yet freed.
- A worker whose engine is stuck between two jobs is relieved. One that is leaving exits once the leader has written nothing to the store for 15 s.
- A query does not wait for a stuck pool that its view has left, nor for a worker's stuck thread for lookups.
- A node drops lines of its log while that is blocked, and is not killed by a limit on the size of files.
- A stop costs a view over a retention no rows. The store keeps its last checkpoint and its later input until it is resumed, replaced or dropped, and `keeps` in `stops` names them. `RESUME` goes on from there, and no longer begins again from what is retained; `CREATE OR REPLACE` does.
  A view that such a stopped view reads can be replaced by the same query, which builds a copy again that a pool has stopped.
  Where only some pools have stopped a view, `RESUME CASCADE` restarts it and its readers in all of them, and loses no rows.
  A request can't resume such a view while it backfills a view that this one reads, in any pool, if that one has a watermark or reads `now()`.
- If a shared join fills the disk, only the views that want its rows are stopped. The join then deletes the rows that no running view wants.
- In a flood, an acknowledgement waits for up to 6 s until the epochs before its own are nearly computed. While a flood's results are over 3 s late, a numbered batch gets 429 after 2 s, and not after 6 s.
- A small epoch of costly rows is spread over more workers, and a slow worker is relieved while its pool catches up after a move. Sealed epochs have a new field.
- A slow worker is relieved even if some of its reports are less bad, and so is one that is stopped for half of the time while epochs wait for it.
- The narrower join that is built after a `DROP` is cancelled if it passes a limit, and stops no view.
- A worker that is told to stop exits after 15 s if its pool is waiting for memory. A move is in `rebalances` even if the leader changed during it.
- A replan ends only once its rows are in a checkpoint. If its operators pass a limit after that, only the views that read them are stopped.
- One runaway view no longer lowers the CPU limit of the other views in its epoch. Two halve it, and three quarter it.
- Looking for a runaway view takes a bounded share of an epoch. It used to wedge a cluster with a thousand views.
- A view over a retention is stopped for time or memory only if it fails again in small steps. It is stopped for keeping a disk full as any view is. Such a runaway delays its pool two to four times as long as another.
- The size of a batch does not get such a view stopped for time, unless that one batch makes a join explode, or the view takes over 2 ms a row and would need over a minute for it. `RESUME` gets it through such a batch, and its pool then waits for as long as that takes.
- Deaths of workers stop such a view only if five come in its trial, while its memory is out of proportion to its rows. That now holds below `--memory` too.
- The first flood of batches does not stop a view whose functions of text are costly. Each epoch in the log says how many batches it has for each table.
- While an epoch is tried again in small steps, the status is `overloaded`, and no longer `recovering`.
- `ALTER TABLE .. RESUME` builds the table's indexes again.
- A table that only a pool without backpressure has stopped is named in `problems`, and no longer in `stopped_views`, until that pool can hold no more of its batches. A pool's status has `full_tables` for that.
- A view that returns to a pool just as that pool gets past a stuck epoch is not stopped there.
- A view is not stopped for a sharer's rows, a flood, a backfill or a change of members. Epochs and backfill steps are sized in bytes. A full disk is compacted before anything is stopped.
- A worker is admitted only once the leader has reached it, so **coordinators must be able to dial workers**. A worker whose disk is lost, hung or slow, or that can't use the store, loses its vnodes.
- `--failure-timeout` also holds between workers and for a new leader, and must be at least 500 ms. A worker that wakes from a shorter pause is not given up. Throttled workers, and those that are slow together or slow to reach, are found.
- Moves for skew give no worker more than an even share and 196 vnodes, so among few workers an overloaded one keeps more. A hot vnode is not passed around.
- Each table earns its own part of the backlog, so a flood into a quiet table takes some epochs to reach full speed. Empty epochs go on while a pool with backpressure is stuck.
- A cluster recovers from a paused worker that the others can't do without, and from an outage of any length. A lagging pool takes new workers.
- A flood whose epochs fit into memory only in small steps is computed that way for 64 epochs at a time, and no longer causes a rollback every second.
- A busy worker no longer loses the state of vnodes that it was told to preload, to drop and to preload again. A member that lacks one of its vnodes halts, and loads afresh.
- The owner of a hot key is not relieved as slow when its waiting peers are on machines that are just as crowded.
- DDL that names a pool which a new leader has yet to hear from gets 503, and no longer 400. A gateway that has not heard the leader for 1.4 s says `recovering` in place of `healthy`.
- A pool without backpressure that is over 10 s behind takes a new worker at once, and computes the epochs since its last checkpoint again.
- A worker that the leader has never reached gets no vnodes, even if it is the only one, and delays no stop. Members flush as far as a much smaller joiner or heir needs.
- One end of a slow link between two workers is relieved, and so are most workers if the rest do better alone. Workers under equal CPU quotas are not relieved for using them up.
- A standby takes over from a leader whose access to the store is far slower than its own, unless it was as slow when it led itself, and at once from one that yields. While the default pool is silent, other pools wait for about 0.4 s at a time.
- Floods into several tables do not shut out a batch that spans them. `Vitals`, `Order::Spill`, the log's records and the ledger have new fields.
- A worker stays within `--memory` plus 200 MiB also in one very large epoch, under steady ingestion and when it joins. The excess goes to a swap file of up to 8 GiB under `--cache`, whose pages are verified. Such epochs take longer.
- The part of a stage that does not fit in `--memory` runs on one thread. A worker whose swap file hangs is given up. Under a limit on the address space, the swap file is smaller.
- A table that follows PostgreSQL takes a transaction that is larger than the workers' memory, and is not stopped for it.

### The store
- A worker leaves 1/256 of `--cache-size`, and at most 64 MiB, for the file system's own blocks.
- `backup` and `restore` end with an error if a store hangs in the middle of a large object.
- A directory with less than 4 GiB free has a file `ballast`, which keeps up to 32 MiB from other programs, so that a `DROP` frees room on a disk that they have filled. Batches also leave a reserve of inodes.
- A backfill no longer waits for a damaged object that only dropped or stopped views need. A replan that meets one is cancelled.
- `freshet upgrade` judges the nodes by a status from after it began, and so takes 1.5 s longer. It could refuse just after the last node was replaced.
- A directory keeps at most a few hundred files in `retired/`, and one in `retired-eras/` for every 65,536 log entries.
- A worker whose `--cache` hangs when it starts says so, and can be stopped. A coordinator starts without its default cache if that hangs.
- A `DROP` frees a full directory even if much state stays, since that is written again in steps that fit. A checkpoint of over 1 MiB is several files there.
- Epochs' numbers jump to the cluster's age in microseconds when a coordinator starts while no other runs. So a store that was put back from an older copy repeats none. Deltas lead across the jump. The log and the leader's greeting record the jumps.
- A store that is away, emptied or replaced by an older copy takes no batches until it is back. That costs two more reads for each log entry, or four in a directory. A store without its log or its identity is refused.
- A coordinator refuses a log that lacks an epoch which running nodes have seen, and a store with another cluster's identity. To go back to an older copy on purpose, use `freshet restore`.
- A log entry is written only to a store that has the batches, catalog and checkpoints that it names. In a bucket, that adds a round trip to each acknowledgement, and a request for each object.
- A failed `fsync` is never acknowledged, a stall can't double a table's history, and the collector's memory is bounded. In a directory, batches leave 64 MiB free.
- A store that checkpoints have filled frees itself once the view or table is dropped. In a directory, checkpoints leave at least 16 MiB free.
- While the store refuses batches or checkpoints, every gateway's status says `overloaded` and names the store as the `bottleneck`. Heartbeats, and the problems that gateways share, have a new field.
- A move of vnodes whose last checkpoint the store refuses lets the epochs go on. A checkpoint that is only slow is not given up for a change of the catalog.
- A backup or a restore ends with an error once a store has failed for 30 s, as a full one does. A large snapshot of the log is read over a slow link too. The log forgets what dropped views covered.
- A numbered batch that lay unread in a paused gateway's socket can't take a `seq` that a refusal has freed meanwhile.
- Every backup reads and verifies what it already holds. A restored cluster's epochs begin trillions beyond the backup's. It answers an `after` that is over ten million ahead with a snapshot, and the clients go on from that snapshot's lower epoch. Slow uploads get more time, and `AWS_TIMEOUT` no longer applies.

### Sources and loaders
- A table that follows PostgreSQL names the problem and waits while another table inherits from its source. Before, that table's rows were left out.
- A timestamp's nanoseconds are rounded in Arrow, Parquet, Avro and Debezium's events, as in a text. Before, they were cut off.
- An Avro record with a number of over 64 bits goes to the table of errors. So does an event of Debezium without a schema whose timestamp is 9999-12-31 in milliseconds, or is after the year 9999 in microseconds.
- An event of Debezium without a schema also goes there if its timestamp would be before 1800 or after 2199, unless [something confirms the unit](../docs/how-to/kafka.md#read-debeziums-change-events). Before, times of 1968 to 1977 in a smaller unit were stored as such years.
- A tombstone of Debezium whose key can't be read goes to the table of errors, unless it comes right after its delete event. Before, it was skipped, so a compacted topic could leave a deleted row.
- `COPY` is refused if some lines end in LF and others in CRLF, as in PostgreSQL.
- `COPY` in the text format is refused if it ends in a lone backslash, or has `\.` inside a line. In CSV, a last `\.` without a line break is a value.
- An event of Debezium goes to the table of errors if a row has its key in another spelling, or with other values in the rest of the record's key. Before, it replaced that row.
  So does an update that changes the table's key and not the record's. Before, the old row stayed.
- Debezium's placeholder for an unchanged value is also recognized in an `hstore`, in arrays of floats and decimals, and in bytes that are read as text. A time that is read as an `interval` has its schema's unit.
- A table that follows PostgreSQL names the problem and waits if a text key could equal another as a `jsonb`, an `interval`, a float, a timestamp or an array. Bit strings and other such types count as text.
- `freshet ingest` fails if a local file is written over while it is read, even if only a few rows differ. The file may still grow, and the load ends when it first comes to the file's end. It fails if a file that grows ends within a row.
- The aliases in an Avro schema are ignored.
- A CSV batch or file is refused if some of its rows end in a bare carriage return and others in a line feed. The last line break may be of either kind.
- An event of Debezium goes to the table of errors if its key's column would round or cut the key.
- A table that follows PostgreSQL names the problem and waits if a `timestamp(p)`, `time(p)`, `varchar(n)`, `char(n)` or array would round or cut a key.
- `COPY` refuses a stray carriage return, and data after the marker `\.`.
- One gateway reads a whole Kafka topic, in fetches of at most 256 KiB. Under a watermark its partitions are merged by event time, and the table waits while one is unreachable. Dropped or truncated records are a problem that stays.
- A truncated Kafka partition is also noticed after an election or a restart among brokers older than Kafka 2.1.
- Freshet has its own Kafka client in place of librdkafka, so that no broker or producer can abort a gateway or fill its memory. It needs Kafka 0.11, or 1.0 with SASL. A record of over a quarter of `--memory` holds up its table, and a partition whose fetches keep failing is a problem.
- A Kafka partition counts as truncated only if a fetch shows it, and no broker knows of a later leader. Before, a broker that was cut off, or that named too low an end as Tansu does, could stop a sound table for good.
- Parquet files that were joined into one are refused, where one of them was loaded. So are a Parquet file with fewer rows than it declares, bytes after an empty Arrow stream, and bytes after a Kafka record's headers. `freshet ingest` has the header of a CSV file checked even if no row follows.
- Cores and turns to scan go to tokens in rotation, and a crowded gateway lets in addresses in rotation. It closes the last of an address's waiting connections if they would use up `--max-connections`.
- While a Kafka table has a policy, only administrators see its bad records, unless their table has a policy that passes them.
- A large message or reply over HTTP is cut off 10 s after its token was revoked or expired.
- `freshet ingest` fails if an object in S3 is replaced while it is read, where it loaded a part of each version.
- A malformed message from PostgreSQL makes the gateway connect or copy again, where it could alter or lose a row.
- Avro schemas may take a quarter of `--memory`, and their defaults are ignored. The error of a bad Kafka record is cut to 2,000 bytes.
- A failover or a restore of PostgreSQL is noticed, and all tables are copied again. Partitions are published and checked one by one. A key that its type here would alter or print otherwise is a problem, so a text key with upper-case UUIDs must be declared `TEXT`. Every gateway's status has the problems of all sources.
- `freshet ingest --producer` refuses another table or other files under a name that it has used. Parquet's `INT96` and `INTERVAL` keep their values, and a CSV header can name a column with spaces around it.
- When Arrow or Parquet is read into JSON, NaN and infinities become strings, named zones are written in UTC, and dates that are out of range are refused.

### Subscribers and clients
- The TypeScript client refuses a `Blob`, a `Promise`, an `Error` without fields and any other built-in object that it would have sent as `{}`.
- The TypeScript client sends bytes as `bytea`, and refuses an invalid `Date`, a `Map`, a `Set` and other typed arrays. That holds for objects of another realm too, but not in a field that the table ignores. `send` rejects its promise and never throws, and `-0` keeps its sign.
- A live query goes on when its table is truncated during a stuck epoch.
- A view or a live query whose key has a `json` column is sent without a key. A URL that is not in UTF-8 is refused, and so is a parameter with half of a surrogate pair.
- Live queries keep to a gateway's memory. They take turns for large epochs, and one who is far behind gets several deltas, or a snapshot if her changes do not fit.
- A poller whose delta has no room gets it, or a snapshot, in one of her next calls. She used to get nothing, call after call.
- A live query is not ended for growing while the live queries together fit into the gateway's memory for delivery. It waits for room, or starts afresh.
- A live query takes in a large epoch part by part, and is no longer restarted or ended for the size of that epoch alone.
- A small worker keeps the recent changes that do not fit into its memory on its disk, so that subscribers resume from them.
- An epoch whose changes to several views do not fit into a gateway together comes as a delta all the same.
- A wide row is sent in pieces, and subscribers who stop reading can't take a gateway past its memory. A row of over half of a gateway's `--memory` is refused with `row_too_wide`.
- A filter or a live query that no longer fits its replaced view or altered table is in error, and its subscription goes on. A `SUBSCRIBE` whose columns change fails with 0A000, in place of the `end` row `columns_changed`.
- A subscriber of a live query resumes with a delta also on a gateway where that query has stood still, and so does one whose view moved or was in error around a jump of the leader's clock.
- `every_ms` and slow cursors deliver, and a stream is no longer ended for another view's large epoch. A filter with more decimal places than its column matches nothing.
- A new subscription's reply begins with its first rows, or after 2 s in a stall. A snapshot that is too large for the gateway is passed on from the workers in pages, and a worker's failure meanwhile closes the connection.
- Such a snapshot begins only once the workers can read its epoch. It waits for memory, and not for another pool's workers.
- Any gateway shows a pool's views, however far that pool lags.
- A gateway of 256 MiB gives a delta for an epoch that changes a view by 64 MiB. A filter on a column with millions of values keeps to the gateway's memory.
- Each worker keeps up to 64 MiB of a view's recent changes, and no longer only its share, so a subscriber resumes with a delta also if they go to few keys.
- The Python client sends `bytes` as `bytea`, and numbers as numbers. The TypeScript client keeps long integers inside JSON. `freshet watch` and `freshet sql` print numbers exactly.
- `freshet up` and `demo` exit with 1 if their port is taken, and `freshet status` does while the cluster is `starting` or `unavailable`. The status has `gateway_process_id`.

### Security
- The names of two tokens must differ within their first 63 bytes.
- A script that is undone leaves no name behind that a view had only while it ran.
- A regular expression's syntax tree counts towards its statement's memory before it is built.
- A token that is made after a view was renamed can't read it under its old name.
- Under a policy, a reader's conditions on columns outside the key and the indexes are tested only on the rows that she may see.
- A statement that runs again after a conflict keeps other writers waiting for at most 3 s, unless it is an administrator's. A batch waits for one such statement, and not for a queue of them.
- A gateway with less than 1 GiB of `--memory` runs fewer long statements at once, one for each 8 MiB, and a statement that waits for memory counts among them.
- All subjects of a role's JWTs together may have one and a half times as many waiting requests as one of them.
- Under `REPEATABLE READ`, a conflict does not depend on the keys of hidden rows.
- One token takes at most half of a gateway's turns to scan, and can't keep another from connecting over PostgreSQL's protocol, or from having memory for its statements.
- A search with a regular expression ends at its time limit. One over a very long text is slower.
- Hidden rows count towards no limit on memory. A dropped column can't be read. Pages of other origins are refused also when they send no `Origin`. A request's body ends with its token.
- Decoders, regular expressions, lookups, plans and unfinished handshakes have bounds. A pattern of over 256 KiB is refused.
- Idle connections, and one token's open requests, are limited by a gateway's `--memory`. So is a row from a PostgreSQL source, and an Avro schema may have 8 MiB.
- A parameter keeps the type `bpchar`, `varchar` or `text` that its client declares, which decides whether trailing spaces count.
- A gateway without a token refuses a browser's subscription that names no origin and no allowed `Referer`. The Python client does not send its token after a redirect.
- Tokens take turns on the threads for live queries, whose work stops when their last subscriber leaves.
- Idle cursors hold no turn, buffers for batches are shared by token, and a revoked token's PostgreSQL connections are closed. A token that is not an administrator's can name about 200,000 producers, and then gets 403.

## Since 29569e8

### Added
- [State that is larger than memory](../docs/explanation/memory-and-disk.md) is kept in sorted runs in the store, and cached on the workers' disks. `--direct-io` keeps that cache out of the kernel's page cache.
- [Live queries and indexes](../docs/how-to/live-queries.md) give each reader their own filter, order and page of a view.
- [JWTs and row policies](../docs/how-to/security.md) give each reader only their own rows.
- [Pools](../docs/how-to/pools.md) keep views apart from each other, or compute them twice.
- [`ALTER`, `TRUNCATE` and `CREATE OR REPLACE`](../docs/how-to/changes.md) work while tables and views are in use.
- [Backups and restores](../docs/how-to/backups.md).
- Tables can [follow PostgreSQL](../docs/how-to/postgres-source.md). [Kafka topics](../docs/how-to/kafka.md) may hold Avro or Debezium's records. Parquet files can be loaded.
- `json`, `jsonb`, arrays, `TRY`, `pg_catalog` and `information_schema`: see [the SQL](../docs/reference/sql.md).
- [`EXPLAIN ANALYZE MATERIALIZED VIEW`](../docs/explanation/plans.md) shows each operator's rows, CPU time and state.
- [`freshet bench --workload`](../docs/how-to/bench-and-check.md) measures your own schema, views and data. [Courier](../workloads/courier) is an example.
- [A wheel, an image, and files for Compose, systemd and Helm](../docs/how-to/deploying.md).
- [The documentation](../docs/README.md) is arranged as tutorials, guides, reference and explanation. `scripts/site` builds it as a site, and its examples are tested.

### Changed
- Views that look things up from one table, or have sliding windows over it, share [a star join](../docs/explanation/plans.md). That more than halves
  [Courier's cost and state](3310-benchmarks-before-the-first-release.md#real-dashboards). A cluster plans its live views again once edits of dimensions have cost it as much as a backfill would.
- [Rankings and distinct counts](../docs/explanation/plans.md#rankings-and-distinct-counts) take less CPU time and less state.
- [Lookups that drop rows go before other joins](../docs/explanation/plans.md#the-order-of-joins), and more ways of writing a sliding window share their work.
- Large clusters cost less and wait less: small batches of a star join are pooled, large replays are shared out, a backfill overlaps with live epochs, and up to 333 workers take a checkpoint every second.
- A view whose query fails on some row is in error only for as long as that row is there. It used to end for good.
- A view or a batch that would hold up all others is [stopped](../docs/explanation/stops.md), and can be resumed.
- Statements have time limits, and a gateway has a memory budget.

### Fixed
- One large epoch could take a gateway far past its `--memory`. Large changes are now read in pages, once there is room for them.
- `TRY(..) IS NULL` was always false if the expression used only `NOT NULL` columns and constants.
- Counts that overflowed could give wrong answers. They now stop the view.
- A node could start on a copy of its cluster's store. It now refuses.
