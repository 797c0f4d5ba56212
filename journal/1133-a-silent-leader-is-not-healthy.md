# 1133: A cluster whose leader is silent is not healthy

**How it showed.** After the leader paused, a gateway said `healthy` for up to 2.5 s without results, where 2 s are promised (`healthy_after_leader_pauses`).

**Cause.** A gateway repeated the leader's last status until it gave that leader up, after 2.5 s.

**Fix.** After 1.4 s it says `recovering` in place of `healthy`, for every pool.

**Test.** `healthy_after_leader_pauses`, in `uplink/src/cluster.rs`.

**Cost.** None.
