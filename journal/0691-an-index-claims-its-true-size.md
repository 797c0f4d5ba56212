# 0691: A snapshot's index claims its true size

**How it showed.** Thirty-one fetches of one row, each filtered by other columns, took a gateway of 256 MiB to several times that
(`filters_outgrow_gateway`).

**Cause.** Each set of columns gets an index of the snapshot. It claimed only the size of the rows, though it takes far more when they are short and
their values differ.

**Fix.** An index claims for one group a row before it is built, and gives back what it did not need.

**Test.** `filters_outgrow_gateway`, in `delivery/src/snapshot.rs`.

**Cost.** When memory is short, readers who filter a large view by different columns take turns.
