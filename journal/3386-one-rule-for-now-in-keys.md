# 3386: One rule for now() in keys

**Found by.** The independent tests of journal 3384, with eight cases in stored_times.py and timed_writes.py.

**How it showed.** One of three confirmed rows stayed if `now()` reached a key after it was rounded, stored as a local time or sent by `COPY`. Beside that, an `INSERT` with `now()` in its key waited for the workers, and three sound statements were refused.

**Cause.** The guard recognized the time by its looks: a list of `date_trunc`'s fields, and a value that equals `now()`. Against two gateways with one microsecond, it treated the key's column as left out, which reads the table and refuses the whole statement.

**Options.**

- Refuse every replacement of a transaction's own row if the key has a time, or once `now()` has been used. That needs no analysis, but refuses a batch of upserts with a repeated UUID into any table with `updated_at DEFAULT now()`.
- Give each statement its own `now()` again. That brings back the losses of journal 3950.
- Ask whether the key could have been another with a moving time. We chose this.

**Fix.** An expression of the time alone is evaluated at `now()`, at the present and at both ends of its quarter of an hour, so no list of functions is needed. A value that differs is followed through the plan, through defaults and generated columns, and through the columns of the tables that the transaction has written. The client is the one place where it can't be followed. There every key counts that has a time or ten digits. A client that makes a shorter key from `now()`, such as the second of the day, still replaces its row, as with any other equal key.

A stamped key now counts as found absent in an epoch before its time, which needs no read. The commit's usual check does the rest.

Copies by `now()` are now steps of the transaction, so `ROLLBACK TO` undoes them. Any truth value of the time counts as a choice, which covers `FILTER`, `CASE` and `UPDATE .. FROM`.

**Tests.** The eight cases, `a_stale_time_is_followed_through_tables_and_the_client_and_no_other_upsert_is_refused` and `every_kind_of_copy_by_now_forbids_a_delete_by_a_view_until_it_is_undone`.
`two_gateways_give_out_one_microsecond` gets its refusal at `COMMIT`, and also checks that the first row stays.

**What an independent test of the first version found.** Its eight cases are in stale_times.py.

- With only `now()` and the present, three inserts within one second into a `timestamptz(0)` key replaced each other. That is what f4be3051 did, but the old guard refused it, and whether it is refused should not depend on luck. So the quarter's ends were added.
- `ADD PRIMARY KEY` makes a new table, which the marks did not follow. The end of a series was not followed either.
- A default counted as used even where the statement gave the column, which refused sound upserts by a UUID. The binder now says which defaults it has used.
- A copy by `now()` hid an earlier one through a view. Both are kept now, unless the copy also goes by `now()` and the view only gains rows with time. A cut-off that was first stored, and an upsert that marks rows, were never checked at all.
