# 4010: The threads of dbt conflicted over a reader

**Found by** the case `libraries.dbt_threads_conflict_over_a_reader`.

**How it showed.** Of two edited models with one reader, one failed with 40001, and the project stayed half deployed.

**Cause.** Both transactions replace the reader. So do two seeds with one reader.

**Fix.** The models and seeds of a run take turns. Retrying was rejected, since it would repeat hooks and backfills. The graph of dbt can not tell which models conflict, since the reader may be outside the project.

**Cost.** Only tests use several threads, so the backfills of one run no longer overlap.

**Test.** `deploys::dbt_threads_conflict_over_a_reader`, with three models and two seeds under one reader.
