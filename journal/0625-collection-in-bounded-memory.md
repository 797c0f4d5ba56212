# 0625: Garbage is collected in bounded memory, and apart from paging

**How it showed.** With eight hours of segments the leader took 290 MiB, and with a day's it was deposed in every collection (`history_outgrows_coordinator`).
Once a listing took over 300 epochs, no page of history was logged, and retention freed nothing (`slow_listing_ends_retention`).

**Cause.** The collector held and sorted the names of all segments, listed and live, without a pause. A page was written after the listing, from the ledger
of before it, and was then too old.

**Fix.** A listing is a stream, which yields after each 1,000 names. A round judges at most 200,000 names, the newest and a share of the rest, against only
those pages that may name them. For each 64 epochs whose segments were all needed, it keeps just their count and a digest of what the pages retain. It looks at those names again when
either changes, as after a `DROP`, a retention or a late upload. Collecting, compacting and paging no longer wait for each other.

**Tests.** Those of the cases' names, in `coordinator/src/log/tests.rs`.

**Cost.** `PageRef` has the range of its segments' births. More than 200,000 segments of garbage take several rounds to delete. The ledger's list of pages
still grows, by about 1 MB a day for a table without a retention.
