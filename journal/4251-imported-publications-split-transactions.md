# 4251: Imported tables with two publications split transactions

**Found by** the fix of [3566](3566-two-publications-split-transactions.md), which refused such tables, and left those that existed.

**How it showed.** After an upgrade, a view over three tables showed `[0, 0, 1]` and `[1, 0, 1]` for a transaction that set all three to 1.

**Cause.** Format 3 gave each publication a slot, and the import kept them.

**Fix.** The import moves such tables to one new slot, whose stream names all their publications. They keep their rows until one epoch brings a new copy of all. The old slots are dropped as unused ones are.

Keeping one of the old slots would save no copy, and its stream would fail at any change from before another of the publications was made. For that reason a new table with a further publication is still refused.

**Cost.** One copy, which nets the changes that PostgreSQL had since the old cluster stopped. Until it ends, the tables are as the old release left them, and `source_lag_ms` grows.

**Tests.** `the_tables_of_one_database_come_to_share_a_slot`, and the case `upgraded_publications_split_transactions`, which needs the earlier release.
