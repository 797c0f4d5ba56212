# 1021: An attempt that waited in a socket took a freed seq

**How it showed.** A numbered batch lay unread in a paused gateway's socket, and its client kept the connection open. Its retry at another gateway got 404, which frees the `seq`.
The table was created, the gateway woke and applied the first attempt, and the producer's next batch was dropped as a duplicate.

**Cause.** [0761](0761-a-stuck-attempt-took-a-freed-seq.md) dates an attempt by the epoch that its gateway knows when it handles the request. A gateway that wakes may hear of the new epochs first.

**Fix.** An attempt is dated by when its first bytes reached the machine. Before a gateway reads them, it asks Linux how long ago the socket last received data, and it remembers when it heard of each epoch.

**What can't be fixed.** A request that a proxy or the network holds back reaches the machine late. It then has the same bytes as a retry after the table was created, which must be applied.

**Tests.** `unread_attempt_takes_freed_seq` in the gateway's `writes.rs`, and `a_request_arrives_before_it_is_read` in `http/arrival.rs`.

**Cost.** Each HTTP request takes one more system call, and a gateway keeps 400 kB of times.
