# 1184: Four caveats that are open bugs

The documents described these as design. Each breaks a promise, so each now has a case and is a known issue. None is fixed.

- **`costly_rows_outrun_results`.** After a flood's rows became costly, acknowledged batches were still not shown 15 s later. A batch is acknowledged before it is computed, so its cost is unknown then.
  Only acknowledging after computing would bound the wait, and then no batch could be acknowledged during a recovery.
- **`replacement_ends_unfit_subscription`.** A filter or a live query that names a missing column has no rows to give, and a PostgreSQL result can't change its columns. Subscriptions that still fit get a snapshot.
  We considered giving a `SUBSCRIBE` only its old columns when the new view has more. But a client that then resumed would get deltas of wider rows than it holds.
- **`wide_row_outgrows_gateway`.** One row with 457 MiB of JSON took a gateway of 256 MiB to 670 MiB. A fix must encode a value in pieces. We did not try that.
- **`stalled_pool_holds_up_create`.** The ledger has one backfill for the whole cluster. A fix needs one for each pool. We did not try that.
