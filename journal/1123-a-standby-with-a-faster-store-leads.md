# 1123: A standby with a faster way to the store takes over

**How it showed.** In the drills of seeds 7404227 and 7405189, only the leader's requests to the store were slow, and a batch took up to 7 s (`slow_store_delays_leader`).

**Cause.** A standby took over only after 1.1 s without an entry. A leader whose entries took 0.5 to 1 s stayed, and clients that gave up after 0.5 s kept missing their answers.

**Fix.** Leader and standby time the reads that both make to check the log. A leader whose last twelve took over 60 ms on average says so in its entries. A standby takes over if its own have been three times as fast throughout the last few seconds, so a store that is slow for all changes nothing.

**Test.** `slow_store_delays_leader`, in `sim`.

**Cost.** A new record in the log, and a field in the ledger. A leader whose writes alone are slow is still replaced only after 1.1 s without an entry.
