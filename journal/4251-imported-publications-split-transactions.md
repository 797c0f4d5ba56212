# 4251: Imported tables with two publications still split transactions

[3566](3566-two-publications-split-transactions.md) refused such tables, and left those that existed. Format 3 gave each publication a slot, and the import keeps them. The case `upgraded_publications_split_transactions` is expected to fail: a view shows `[1, 0, 1]` for a transaction that set all three to 1.

**The attempt.** Commit `2acc908e` had the import move such tables to one new slot, whose stream named all their publications, and copy them again. The case passed. An independent test then found three upgrades that it broke.

| Case | What happened |
| --- | --- |
| `merged_publication_hides_partition` | Another table's publication sent a partition's changes under its root, so they were dropped in silence. |
| `merged_column_lists_stop_stream` | PostgreSQL refused a stream with two lists of columns for one table, and all tables stopped. |
| `merged_slot_takes_other_user` | One table's user had no rights to the other's. |

We wrote a guard for each, but the first then cost a copy for every change, and the second still stopped tables that used to run. Whether a merge is safe depends on publications and rights in PostgreSQL, which an import can't see, and which may change afterwards.
So the commit was undone. The three cases stay, for whoever tries again.
