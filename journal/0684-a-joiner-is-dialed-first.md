# 0684: A joiner is dialed before it is admitted

**How it showed.** A joiner that nobody could dial had the only member put out, took all vnodes, and gave no results (`firewalled_joiner_takes_all`).
Eight of them kept a cluster of forty late for two thirds of the time (`firewalled_joiners_stall_cluster`).

**Cause.** Nothing tested a joiner's address. Of two members that can't reach each other the accused goes first, and the joiner accused all its peers.

**Fix.** The leader sends a `Knock` with the joiner's incarnation to its address, and only that process sends it back. Until then the joiner is not
wanted, it is dialed every 2 s, and `problems` names it. A pool with no other worker still takes it.

**Test.** `firewalled_joiner_takes_all`, in `coordinator/src/steer/roster.rs`.

**Cost.** One new message, and one connection for each join. The coordinators must be able to dial the workers.

An answer counts only on the connection that the leader dialed. Otherwise a worker that advertised the leader's own address counted as reached
(`a_worker_that_advertises_the_leaders_address_is_not_reached`, in `coordinator/src/leader/mod.rs`).
