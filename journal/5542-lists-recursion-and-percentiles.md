# 5542: Watch lists, recursion and approximate percentiles

All three turn what is new into something that the engine had.

**A live query's lists** are followed as the subqueries of policies already were: each is a live query of its own, under its relation's policies. Its rows become constants in the main query's plan, which still reads one relation by lookups.
A changed list therefore starts the query anew at that epoch, and the reader gets the difference. A join operator in the gateway would make that change cheaper, but needs lookups in the middle of an epoch. Lists change seldom.

**`WITH RECURSIVE`** over tables runs each step as a query at one epoch, and plans the statement again with the results as constants. So rights, policies, indexes and a transaction's own writes hold without new code. A view can't be recursive, since the dataflow has no cycles.

**`approx_percentile`** is `percentile_disc` of values whose low bits are rounded off. That aggregate keeps a count for each distinct value, so those are the logarithmic buckets.

Adding the recursion to the test of interleavings changed its random turns, and those found an older bug. A transaction had one epoch for all rows that it had read `FOR UPDATE` in a table, so it got 40001 for a row that others had written before it read that row. Now each row has its own.
