# 4104: dbt dropped a reader's sink, and made it anew

**Found by.** An independent test, as `dbt_discards_backlog_of_readers_sink`, which is also the test. `dbt_refresh_of_seed_drops_sink` has the same for a seed.

**How it showed.** A model changed from a plain view to a materialized one. The run succeeded, and the sink of an unedited reader never sent the alerts in its backlog.

**Cause.** The adapter drops such a model with `CASCADE`, which drops its readers' sinks. Their models come later in the same run, and create them again.

**Fix.** The adapter first tries the `DROP` under a savepoint, and fails if a sink is gone afterwards.

**Cost.** Such a run fails until the user has dropped the sink.
