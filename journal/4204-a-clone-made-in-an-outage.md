# 4204: A gateway on a clone that was made in an outage read from the original

**Found by** the fix of [3809](3809-a-new-gateway-needed-a-write.md), which traded P110 for W11. In the simulator's test of W11 the outage could spare the new gateway's host. It now covers that too.

**Cause.** While the store takes no writes, a gateway is let in if it has the last entry. A clone has that too.

**Fix.** 3809 held that nothing tells the two stores apart. But the clone takes writes. So a node that is invited in an outage first tries one for 2 s, and gives no proof if it succeeds.

**Cost.** A gateway that starts in an outage serves 2 s later. If only the leader's writes fail, it waits for a standby to take over, as it did in the second release.

**Tests.** `room.clone_reads_original_in_outage`, and `operators.new_gateway_needs_a_write` for W11.

## What no fix can do

- A clone that takes no writes either answers every request as its original does. Its gateway shows rows that are right for both.
- **W16.** A clone of a whole machine, with a coordinator of its own, is what the original would be after a restart. To PostgreSQL it is the same cluster after a failover, so it can't be refused its slots.
- **W18.** The gateways that answer after an upgrade are the released programs of formats 2 and 3. Today's refuse statements once no leader has vouched for them for 10 s, which `cut_off_gateway_serves_old_rows` tests.

W19 was mended by [3800](3800-state-is-collected-by-its-author.md) and [3802](3802-a-small-chain-kept-large-checkpoints.md): the store keeps only the newest checkpoint within an epoch.
