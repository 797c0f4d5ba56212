# 3391: A client made a short key from now()

**Found by.** The review of journal 3386, which left it open. The case is `second_of_day_replaces_rows`.

**How it showed.** A client read `now()` three times in one transaction, seconds apart, and inserted a row under the second of the day each time. All three inserts were confirmed, and one row stayed. At f4be3051 each statement had its own `now()`, and all three stayed.

**Cause.** Once the client had seen a stale time, only keys that looked like a time counted as made from it: those with ten digits or more, except a `uuid`. That was a guess, and a short number or a UUID that is hashed from the time passed it.

**Fix.** The guess is gone. Once the client has seen a stale time, no plain `INSERT` or `COPY` replaces a row of its own transaction.

**Cost.** A transaction that shows the client its `now()` a second time, as by reading back a column that it has stamped, and then writes one key twice by a plain `INSERT`, gets 23505, as it does in PostgreSQL. The hint names `ON CONFLICT DO UPDATE`.

**Tests.** The case, and `a_stale_time_is_followed_through_tables_and_the_client_and_no_other_upsert_is_refused`, whose line for a short key expected the replacement and expects the refusal.
