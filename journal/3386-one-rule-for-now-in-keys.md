# 3386: One rule for now() in keys

**Found by.** The independent tests of journal 3384, with eight cases in stored_times.py and timed_writes.py.

**How it showed.** One of three confirmed rows stayed if `now()` reached a key after it was rounded, stored as a local time or sent by `COPY`. Beside that, an `INSERT` with `now()` in its key waited for the workers, and three sound statements were refused.

**Cause.** The guard recognized the time by its looks: a list of `date_trunc`'s fields, and a value that equals `now()`. Against two gateways with one microsecond, it treated the key's column as left out, which reads the table and refuses the whole statement.

**Options.**

- Refuse every replacement of a transaction's own row if the key has a time, or once `now()` has been used. That needs no analysis, but refuses a batch of upserts with a repeated UUID into any table with `updated_at DEFAULT now()`.
- Give each statement its own `now()` again. That brings back the losses of journal 3950.
- Ask whether the key could have been another with a moving time. We chose this.

**Fix.** An expression of the time alone is evaluated at `now()` and at the present, so no list of functions is needed. A value that differs is followed through the plan, through defaults and generated columns, and through the columns of the tables that the transaction has written. The client is the one place where it can't be followed. There every key counts that has a time or ten digits. A client that makes a shorter key from `now()`, such as the second of the day, still replaces its row, as with any other equal key.

A stamped key now counts as found absent in an epoch before its time, which needs no read. The commit's usual check does the rest.

Copies by `now()` are now steps of the transaction, so `ROLLBACK TO` undoes them. Any truth value of the time counts as a choice, which covers `FILTER`, `CASE` and `UPDATE .. FROM`.

**Tests.** The eight cases, `a_stale_time_is_followed_through_tables_and_the_client_and_no_other_upsert_is_refused` and `every_kind_of_copy_by_now_forbids_a_delete_by_a_view_until_it_is_undone`.
Two tests changed. `explicit_now_in_key_replaces_rows` now lets the second pass, since two inserts within one second replace each other as they did at f4be3051. `two_gateways_give_out_one_microsecond` gets its refusal at `COMMIT`, and also checks that the first row stays.
