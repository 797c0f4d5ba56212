# 0648: A restored cluster forgot which tables had rows

**How it showed.** On a restored cluster, a table whose copy failed kept the backup's rows while the others advanced (`pg_restored_tables_disagree`).

**Cause.** The mark that a table has been copied had the cluster's id in its name. A restored cluster has a new id, so it took every table for new and empty, and new tables hold up no others.

**Fix.** That mark's name has no cluster id. A cluster that has such marks but no position marks all copies as outdated, and they are then replaced together.

**Test.** `replication::pg_restored_tables_disagree`.

**Cost.** None, apart from the mark's new name.
