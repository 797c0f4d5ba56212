# 2500: Old stores are imported once, by name, and their state is kept as it is

**Problem.** A build refused the stores of every earlier one. The plan for later formats was a rolling upgrade: fields of the type `Added`, a format in use that a thread-local passed to serde, and
negotiation between nodes. No type ever used it, and it could only add fields, while the next work rewrites the ledger, the log's entries and the plans. The golden test would also have passed
an upgrade that lost rows, since its retention was 300,000 days and it had no log entries, pools, sources or stops.

## What is carried over

| option | outcome |
| --- | --- |
| Keep rolling between formats | Deleted. Every later design would have had to write format 2 as well. |
| Dump the tables and backfill the views | Not built. It loses every row that a view covers and its table no longer retains. |
| Let live code read old objects where it meets them | Not built. Each reader of pages, indexes and catalogs would know all formats for ever. |
| **Stop the cluster, rewrite the ledger, catalogs, pages and indexes, and keep batches and state** | Chosen. Live code knows one format. |

With Courier's 1,200 views and a store of 49 MB, the import took 8.1 s and 357 MB of memory in one run on a busy machine. Of that time, 3 s are spent watching the log.

## How values are converted

Format 2's types and `Ledger::apply` were copied by a script into a crate of about 1,900 lines that depends on nothing live.

| option | outcome |
| --- | --- |
| A `From` for each type | Not built. There are about 150 types, several with private fields, and nearly all of the code would say that nothing has changed. |
| Decode the old bytes as the live type where the two are equal | Not built. Postcard has no tags, so a later change would misread silently. |
| Go through JSON | Not built. The catalog has maps with enums as keys, and 128-bit numbers. |
| **Go through a tree with names, edit the differences, and compare the result's tree with it** | Chosen. A new field costs one line. |

Serde alone is not strict enough: it drops an unknown field, and gives a missing `Option` the value `None`. The comparison catches both. It proved itself on its first run, when it named
`Table::timestamp_unit`, an `Option` that had been added minutes before. It only sees the values that it is given, so the tests convert 2,000 arbitrary values of each frozen root type.

**A wrong guess** was that plans are free to change once they are converted by name. The planner finds an old view's nodes by hashes of the postcard encoding of expressions and operators, and a narrowed
join keeps expressions in its state. So a test also requires that those encode exactly as in format 2.

## How it commits

A snapshot in the new format can't be the commit. A paused leader could wake, append an entry behind it, and acknowledge batches that the snapshot lacks. Changing the identity would not do either,
since on a bucket old coordinators ignore an identity that they can't read. So the commit is a conditional create of the log's next entry, which is how any leader fences the one before it.

The rewritten objects are named as born in the next epoch. With their old births, a paused collector of the old cluster could take them for garbage. With any later one, the old build would think that its log had
lost its end, and would no longer start after an interrupted upgrade.

By hand, with the released binary, we paused a whole cluster, upgraded its store, started a new cluster, and woke the old one. In a directory and in a bucket, the old one acknowledged nothing, and the new
one stayed right. The old gateway did still answer a `SELECT` from its own workers, with the rows of before the pause, while its status said `unavailable`.

## How it is tested

The recorded stores have PostgreSQL's answers, and are compared as text. That paid off at once: JSON gained a `Z` for instants on the same day, which only the older golden backup, with Freshet's own answers, noticed.
A re-copy would hide a lost position in PostgreSQL's log, so that archive has the server's data directory, 1.1 MB with the store, and the test fails if a slot is created. The tests passed with the nodes' clocks seven years ahead.

**Price.** An upgrade needs a stop. The layouts of state are frozen, so a better one is a new operator beside the old. The test of sources needs PostgreSQL 15 for as long as it exists.
No recorded store has a stopped table, a `RESUME` that is half done or a replan. The ledger's parts for those are converted, but no cluster has gone on from them in a test.
