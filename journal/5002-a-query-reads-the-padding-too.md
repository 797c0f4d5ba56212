# 5002: A query reads a `bpchar`'s padding, as its view does

**How it showed.** `hidden_padding_breaks_views_tie`: a view and its own query took different rows of a tie.

**Cause.** A tie is broken by the columns that are read above it. A view also reads the hidden padding of each `bpchar` that it shows, and a query did not. That matters whenever the padding comes before another column, so also in a join, and not only after `ADD COLUMN`.

**Options.** Sorting the padding last would change views' plans. Every stored view with such a tie would be outdated, and some can't be built again. So the query follows the view, as the live query did in [3393](3393-a-page-broke-ties-in-two-ways.md).

**Fix.** A query that has ties and shows such a column is planned with the view's outputs (`optimize/view_ties.rs`). Its last projection mentions the padding, so that the dataflow does not drop it.

**Test.** The case, which now compares six queries with their views, four of them also as live queries.
