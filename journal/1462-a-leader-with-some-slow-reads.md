# 1462: A leader stayed although many of its requests to the store were slow

**How it showed.** In 4 of 300 drills that slow the leader's way to the store, results were late for over 5 s, and once for 12 s. Seed 7405189 became one of them when the leader's greeting got one more message (`slow_store_delays_leader`).

**Cause.** Only 40% of the requests were slow, and hedging shortened the reads among them. The median of twelve reads was fast, so the leader did not ask for a standby ([1123](1123-a-standby-with-a-faster-store-leads.md)).

**Fix.** If a third of those reads are slow, their mean counts too. None of the 300 drills fails now.

**Test.** `a_leader_complains_if_a_third_of_its_reads_are_slow` in `coordinator/src/log/latency.rs`, and the drill.

**Cost.** A standby whose reads are three times as fast takes over a little more readily.
