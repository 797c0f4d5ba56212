# 0719: Strangers can't use up a node's open files

**How it showed.** Connections that never shook hands used up a coordinator's open files, so that it could not write its log (`strangers_stall_coordinator`).

**Cause.** A node accepted any number of connections, and gave each 5 s for its handshake.

**Fix.** Connections that have yet to complete their handshake get a quarter of the open files, and at most 4,096. Beyond that the oldest is closed, so a real node still gets in.

**Tests.** `strangers_stall_coordinator` in `crates/net/src/tcp.rs`.

**Cost.** If more nodes than that connect at one moment, some must dial again.
