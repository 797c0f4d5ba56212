# 0582: A move that fails changes nothing

**How it showed.** In `refused_move_applies_the_rest`, a request with a move got 400, but its `TRUNCATE` had been applied, and the view stayed in both pools. In `move_gives_up_running_view`, a view was moved to a pool that had stopped its input.

**Cause.** The request was committed before the new pool had built the view, and nothing ever undid a move. The second case came from looking only at the views that a pool had stopped directly, which `Catalog::stopped_in` had already mended.

**Fix.** A request that takes a view out of a pool beside other statements is staged like a replacement: the view is built in its new pools first, and the rest is applied only then.
The catalog remembers where each moving view came from. Any gateway puts a view back whose new pool has stopped it, and records that. The refusal comes from that record.

**Test.** `refused_move_applies_the_rest_no_more`.

**Cost.** Such a request holds up other DDL during its backfill, as a replacement does. The catalog's format changes.
