# 3601: A token replaced and deleted rows that its policy hid

**Found by.** The review of the manual's caveats, with the case `admitted.insert_overwrites_hidden_row`.

**How it showed.** Ann's `INSERT` replaced one of Bob's rows, and her batch of deletes removed another. Her `UPDATE` could also hand a row to Bob.

**Cause.** The right `ingest` was checked by the table's name alone.

**Fix.** A token that may read a protected keyed table is confined. Its `INSERT` or `COPY` looks its keys up twice, with its policies and without, and fails with 23505 if one has a hidden row. The coordinator's check for conflicts covers that read. New rows must pass the policies, as in PostgreSQL. `Admission::ingest_each` refuses every batch of a confined token that has not read its keys, which is any batch over HTTP.

Checking those batches too was considered. A producer's batches are pipelined and large, so they would conflict with each other and could not keep their order.

**Cost.** A confined token's `INSERT` takes a call to the leader and two lookups. The 23505 tells that a hidden key exists, as PostgreSQL's does.

**Tests.** `insert_overwrites_hidden_row` and `of_two_users_who_race_for_a_key_only_one_gets_it`. The comparison with PostgreSQL showed that a policy must be heard before a `CHECK`.
