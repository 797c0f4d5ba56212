# 3658: A row from the future made a replay late

The case `leftovers.future_row_makes_a_replay_late` found it, and [2620](2620-a-review-of-the-import-and-the-clocks.md) had admitted it. A batch with only future times counted as one day old, so older events that followed were late.

Now it does so only once the table has had nothing but such batches for a day, which the log keeps in `ahead_since`. Senders that are all ahead lose nothing by that, since a watermark that trails by a day passed none of their rows any sooner.
Never moving the watermark would let their state grow for ever. The price is that a replay which pauses for over a day, between two such batches, is still made late.

It adds a field to a write, to a seal and to the ledger's tables. The tests are `a_future_row_makes_no_replay_late` and `the_watermark_trails_senders_that_have_all_been_ahead_for_a_day`, which replace one that asserted the old rule.
