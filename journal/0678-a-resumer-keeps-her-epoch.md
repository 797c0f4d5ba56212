# 0678: One who resumes keeps her epoch until she has her snapshot

**How it showed.** In a stall, one who resumed and needed a snapshot got no message (`resumer_hears_nothing`, `silent_until_first_snapshot`). A poller
was sent back to epoch 0, and so missed the `end` of her view (`poller_sent_back_to_zero`).

**Cause.** She was treated as a new subscriber, who holds no epoch.

**Fix.** She is treated as one whose changes are lost: she gets `progress` at her epoch until the snapshot comes.

**Test.** `resumer_hears_nothing`, in `delivery/tests/it/streams.rs`.

**Cost.** None.
