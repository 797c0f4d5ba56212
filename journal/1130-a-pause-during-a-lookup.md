# 1130: A node that is paused while it looks for the leader does not hang up

**How it showed.** A review of 0890 found that a node still hung up on waking, if it had already been looking for the leader. It looks all the time while the leader reports a slow store.

**Cause.** The 0.8 s of listening were counted from the first lookup, and so included the pause.

**Fix.** They are counted from the first lookup that begins after 2.2 s of silence.

**Test.** `failure_timeout_is_not_kept_by_a_paused_node_that_hangs_up`, in `net/src/leader.rs`, has this case too.

**Cost.** None.
