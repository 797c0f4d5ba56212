# 1023: A backup to a full disk waited for ever

**How it showed.** `freshet backup` to a full disk logged one warning, and never ended. So did a restore, and either of them with a bucket that could not be reached.

**Cause.** The store retries each request until it succeeds. That is right for a node, but a command has somebody waiting for its outcome.

**Fix.** Both commands end with an error that names the store and the reason, once all its reads or all its writes have failed for 30 s. An attempt that is only given more time
([0629](0629-a-slow-upload-gets-more-time.md)) is no failure. The earlier backup stays intact, and the next run keeps what was copied.

**Test.** `backup_to_full_disk_never_ends` in `coordinator/src/log/tests.rs`.

**Cost.** A backup or a restore must be run again after an outage of over 30 s.
