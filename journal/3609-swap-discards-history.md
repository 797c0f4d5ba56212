# 3609: A swap or two renames discarded a view's history

**Found by.** The review of the manual's caveats, with the case `swap_discards_history`.

**How it showed.** The manual's deploy, with one edited view, turned a total of 1000 into NULL for good.

**Cause.** Each statement had its own guard, and renames had none.

**Fix.** `Definer::history_at_stake` compares, once for each request, what every name and former name covered before with what it covers now. It replaces the guards in `create_view` and `make_again`. A view remembers that it said `history = 'discard'`.

A first version took the catalog's list of dropped names for consent. That list has former names too, so it let a swap through if the same request dropped the old schema. The fuzzer then found that names alone miss a view which one request renames and replaces, so each replaced view is compared with its successor too.

**Cost.** `Definition::discards_history` is stored. Coverage is compared by the versions that made the views. So a newer view is refused once any row has expired, even if it was built before that.

**Tests.** `swap_discards_history`, `a_swap_discards_no_history_of_a_view_behind_the_name`, and `takes_covered_rows` in the fuzzer of DDL.
