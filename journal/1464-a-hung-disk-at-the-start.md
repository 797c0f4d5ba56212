# 1464: A hung disk at a node's start

**How it showed.** A worker whose `--cache` did not answer when it started logged nothing, and ignored SIGTERM (`hung_disk_holds_up_stop_of_worker`).
A coordinator without `--cache` tried the usual places before its limit of 5 s began, and so never started (`hung_disk_holds_up_start_of_coordinator`).

**Cause.** Both used the disk on their main thread.

**Fix.** A thread of its own does that. The worker names the disk every 5 s until it answers, and then joins. The coordinator goes on without a bookmark.

**Tests.** Those of these names, in `crates/freshet/tests/it/commands.rs` and `store/src/bookmark.rs`.

**Also.** Two workers with the same `--cache` were suspected of spoiling each other's files. They do not: it is the default on one machine, objects never change, and a file is trimmed or removed only under a lock that nobody else holds.

**Cost.** None.
