# 1467: An upgrade trusted a stale status

**How it showed.** Just after the last node had been replaced, `freshet upgrade` said that some node was still old. By reading, the opposite could happen too:
just after an old node had connected, the command would have raised the format, and so locked that node out.

**Cause.** There were two delays. The leader counted its connections' formats only after it had sent a status, so each status had the figure of 250 ms before, and a new gateway was greeted with one that left out that gateway.
And a gateway answers with the last status that it has heard, which it calls healthy for up to 1.4 s.

**Fix.** The leader counts before it makes a status. The command waits for 1.5 s before it asks, so a healthy status is one that the gateway has heard since the command began.

**Tests.** `status_names_stale_common_format` in `coordinator/src/node.rs`, and `upgrade_trusts_stale_status` in `freshet/src/upgrade.rs`. [2024](2024-a-review-of-six-fixes.md) tried it between two builds.

**Cost.** The command takes 1.5 s longer, and the leader goes through its connections at each tick. As before, a node that is not connected is not checked.
