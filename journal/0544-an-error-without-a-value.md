# 0544: An error without a value

**How it showed.** With some pairs of bad values, about 1 in 2,000, a view's error showed neither (`error_shows_no_value`).

**Cause.** The sampler finds a value only if one has a cell to itself, and two values shared all three of their cells that often.

**Fix.** Each value also goes into six more sets of eight cells. Those help just where the values are few, and two values now share all their cells about once in a billion times.

**Test.** `error_shows_no_value_for_no_pair_of_items`, in `dataflow`.

**Cost.** 48 more cells for each kind of error, and three times the work for each row that fails.
