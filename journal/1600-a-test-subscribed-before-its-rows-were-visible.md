# 1600: A test subscribed before its rows were visible

**How it showed.** On a busy machine, `replacement_ends_unfit_subscription` got a delta where it expected the snapshot that follows a replacement.

**Cause.** The test's set-up inserts rows, and the test subscribed at once, on the other gateway and without `after`. An acknowledged row is durable, but need not be visible yet. So the first snapshot was empty, and the delta brought the set-up's rows. Both messages were right.

**Fix.** The cluster of the gateway's tests is handed to a test only when both gateways show the set-up's epoch. No test's assertions or limits have changed.

**Cost.** None.
