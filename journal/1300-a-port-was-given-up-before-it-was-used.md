# 1300: The gateway's tests gave a port up before they used it

**How it showed.** On a busy machine, `psycopg_passes_values_errors_cursors_and_subscriptions` once failed while it started its cluster: a gateway that had just accepted a connection refused the next one.

**Cause.** The tests found a free port by listening on port 0 and closing the socket. Until the gateway listened there, another test could be given the same port.
And a child process that another test forked at that moment held the socket open until it called `exec`. Either made a port answer that was not the gateway's. We do not know which of the two it was.

**Fix.** They take their ports from `freshet_launch::free_address`, as the tests of the binary do. It reserves a port outside the ephemeral range, and never listens on it.

**Test.** `a_port_is_claimed_before_its_node_listens`, in `launch/src/ports.rs`. No assertion or limit has changed.

**Cost.** None.
