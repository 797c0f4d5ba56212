# 0631: A node goes on when it can't log

**How it showed.** Any node exited with 101 at the first line that it could not write to standard error (`full_log_disk_kills_nodes`).

**Cause.** The logger reported its own failure with `eprintln!`, which panics.

**Fix.** The line is dropped.

**Test.** `full_log_disk_kills_nodes` in `freshet/tests/it/commands.rs`.

**Cost.** None.
