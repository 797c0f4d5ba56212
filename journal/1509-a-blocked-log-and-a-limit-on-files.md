# 1509: A blocked log stopped a node, and a limit on the size of files killed it

**How it showed.** With standard error on a pipe that nobody read, the cluster did not start (`blocked_log_stops_nodes`). Nodes that share a log collector would all stop together.
Under `ulimit -f`, a node died of `SIGXFSZ` at the first write beyond the limit (`file_size_limit_kills_nodes`).

**Cause.** Each thread wrote its lines itself, and that signal had its default action.

**Fix.** A thread of its own writes the log (`freshet/src/log_writer.rs`). Whoever logs waits 100 ms for it at most, and after that nobody waits until the log has caught up. The signal is handled, so such a write fails as on a full disk.

**Tests.** `blocked_log_stops_nodes` in that file, and `file_size_limit_kills_nodes` in `crates/freshet/tests/it/commands.rs`.

**Cost.** Each line takes two switches between threads. A blocked log loses all but 1,024 lines, and a node that crashes meanwhile loses those too. A panic's message and a command's final error are still written directly.
