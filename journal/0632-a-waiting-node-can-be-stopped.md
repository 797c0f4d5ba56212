# 0632: A node that waits for its store can be stopped

**How it showed.** A coordinator or a worker that waited for its store ignored SIGTERM and Ctrl-C (`waiting_node_ignores_sigterm`).

**Cause.** It caught the signals, and looked at them only once it had started.

**Fix.** The start ends at a signal, as a gateway's does.

**Test.** `waiting_node_ignores_sigterm` in `freshet/tests/it/commands.rs`.

**Cost.** None.
