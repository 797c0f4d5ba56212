# 4012: dbt loaded an unchanged seed again

**Found by** the case `libraries.dbt_build_fails_on_unchanged_seed`. A second `dbt build` failed if a model joined a seed to a table with a retention.

**Cause.** dbt truncates a seed in each run, which builds its readers again.

**Fix.** The adapter compares the rows of the table with those of the file, and leaves an equal seed alone. A stored digest was rejected, since somebody may have written to the table. A changed seed is still truncated, since it has no key. `policies` on a seed used to be ignored, and are now refused.

**Cost.** Each run reads the table of each seed.

**Test.** `deploys::dbt_threads_conflict_over_a_reader` checks that a second build leaves the catalog as it is, and that a changed letter or a doubled row is noticed.
