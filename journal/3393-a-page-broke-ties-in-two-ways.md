# 3393: A page broke ties in two ways

**Found by.** An independent test that compared followed queries, snapshots, `SELECT`s and views over random rows. Its cases are `index_changes_tied_page` and `followed_select_keeps_tied_row`.

**How it showed.** `SELECT name FROM t WHERE desk = 7 ORDER BY late LIMIT 1` gave one row by a scan and another through an index. A client that followed the query on from the `SELECT`'s epoch got the deltas of the other page, and kept a deleted row for good.

**Cause.** The dataflow drops the columns that nothing reads, and breaks ties by the rest. A live query's page, which also answers lookups, broke them by the whole row of its source. A scan's sieve knew of the difference and worked around it, and nothing else did.

**Options.** A key at the end of every such order would settle all ties, but would change the plans and the rows of stored views. So the page follows the view.

**Fix.** `live/src/ties.rs` narrows a page's rows to the columns that are read, in their order. The source's first column follows them. It decides only between rows that look alike, and keeps the window small. The sieve's special case is gone.

**What an independent test of the first version found.** The window's bound ended at the first float or plain `numeric`, since a sort key spells equal values alike and a row does not. A page of ten rows then held all that tie, and was ended as too costly (`page_that_shows_a_float_is_too_costly`). A lookup can now sort by a column's bytes as they are in the row.
Two older faults stay open. A view also reads the hidden padding of a `bpchar` (`hidden_padding_breaks_views_tie`), and changing that would change stored plans. A scan that follows a lookup of too many rows has no sieve (`index_has_small_page_refused`). Giving it one is not enough, since the lookup's rows would be decoded as sieved ones. Neither was tried.

**Tests.** The two cases, and `pages_of_some_columns_differ`, which compares 28 pages in each way.
