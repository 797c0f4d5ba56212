# 3810: A resting kernel kept the columns of expired rows

The case `backlogs.resting_kernel_keeps_expired_columns` found it. A kernel erases in the first epoch of a minute, from a minute after a row has expired. By then the cluster rested.

Each worker now reports when its next erasure is due, and the leader is awake from then until a minute after it is done. Staying awake for some minutes after every expiry lost: it would cost clusters without a kernel too, and a large erasure takes longer.

`Vitals::next_erasure` is new in format 4. The tests are `coverage::resting_kernel_keeps_expired_columns` and `an_erasure_that_is_due_ends_the_rest`.
