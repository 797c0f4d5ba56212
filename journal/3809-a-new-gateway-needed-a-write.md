# 3809: A gateway that started while the store took no writes served nothing

The review of the promises found it, as W11. A new node proves that it is on no copy by reading a log entry that was written after it connected, and there was none.

Once an entry has been refused for a second, the leader now challenges with the one before. A gateway that has it may greet, confirm the newest epoch and ask for retained batches, and nothing else.
With the next entry it is hung up on, and takes the usual test. Nor does it count as admitted for later leaders.

So a clone of a whole machine that was made during the outage can read from the original until the outage ends. No node could tell the two stores apart, since they are equal, and its answers are right for both. A copy that lacks one entry is refused as before.

The test is the simulator's `a_gateway_that_waits_for_a_log_entry_names_the_store`. It asserted the refusal, and now asserts that the gateway is vouched for.
