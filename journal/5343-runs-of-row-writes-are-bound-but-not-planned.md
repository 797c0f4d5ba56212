# 5343: A run of writes to single rows is bound, but not planned

**Problem.** 4,000 upserts by `executemany` took 28 s. They were already one transaction. The time was the gateway's: 5 ms for each statement, to optimize a join, look its row up and run a dataflow.

| option | outcome |
| --- | --- |
| Fetch all rows first, and run the statements as before | Not built. The lookups were the smaller part. |
| Bind once, with the parameters as columns | Not built. A literal and a column have different types in corners, and a script of literals would gain nothing. |
| **Bind each statement as usual, and fold its expressions over the row of its key** | Chosen. The binder stays the only judge of meaning. |

The run joins the transaction before its statements' turns, which is safe because only a failure can come between them, and that undoes all of it. Any error in a run makes its statements go one by one, so errors keep their places.

One run of `scripts/bench-application writes` on a busy machine, for 4,000 statements through asyncpg, psycopg and HTTP:

| | before | after |
| --- | --- | --- |
| upserts | 28 s, 70 epochs | 0.48, 0.50 and 0.68 s, 2 epochs |
| updates | 7.4 to 11.4 s | 0.38 to 0.52 s |
| inserts | 1.4 to 2.8 s | 0.42 to 0.54 s |
| deletes | 7.1 to 10.1 s | 0.32 to 0.53 s |
