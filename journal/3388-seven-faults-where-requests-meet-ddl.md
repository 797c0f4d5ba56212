# 3388: Seven faults where requests meet DDL, expiry and ignored clauses

An independent test of the core found them, with concurrent DDL under load and by comparing with PostgreSQL. The tests are its cases, in rival_requests.py.

| Case | Cause | Fix |
| --- | --- | --- |
| `failed_request_claims_to_have_written` | A session counted its DDL as a change if the catalog's version had moved, which others' DDL does too. A failed request then told its client to send only the rest. | It goes by what its own statements did. |
| `conflict_ignores_its_constraints_name` | The name was never looked at. | That of another constraint is refused. An unknown one can't be, since stored tables lack their keys' names. |
| `column_is_assigned_twice` | The later assignment replaced the earlier. | It is 42601, as in PostgreSQL. |
| `end_of_expiry_revives_own_row` | An expired row of the transaction's is hidden from its `DELETE`, but is still committed, and the workers then go by the new expiry. | That change of the expiry is refused. |
| `request_reads_rows_that_it_has_expired` | Only writes and new views made a request commit before its last query. | So does another expiry, watermark, retention or history of a table behind the query. |
| `transaction_with_ddl_reads_replaced_plain_view` | A plain view is inlined, so the check of what a plan reads never met it. | The named views are compared too. |
| `swap_trips_over_staged_view` | A transaction's own catalog had the views that others had staged. | It begins without them. `GRANT ON ALL TABLES` leaves them out too, where it used to store their temporary names. |
