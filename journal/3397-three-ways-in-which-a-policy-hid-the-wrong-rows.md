# 3397: Three ways in which a policy hid the wrong rows

**Found by.** An independent test of policies, which compared them with PostgreSQL's. The cases are in policy_inputs.py.

- **`policy_reads_dropped_column`.** The whole row in a policy or a check still had the dropped columns. So `t IS NOT NULL` hid complete rows, and `to_jsonb(t)` passed a row by a dropped value. A query's `FROM` and `ON CONFLICT` left those columns out, and these two scopes did not. All but the first now share `Scope::without_dropped`. A check that was stored earlier keeps its expression.
- **`row_security_off_is_ignored`.** `pg_dump` sets `row_security = off` so as to fail and not to miss rows. The setting was listed as harmless, so a limited token's dump was partial in silence. Such a statement now fails with 42501, and takes the general way so that no point query passes the check.
- **`policys_subquery_is_compared_as_a_list`.** `x IN (SELECT y ..)` was bound as a list of constants, whose types give way to the column's. So `char(n)` against `text`, `varchar` against `char(n)` and `real` against `numeric` passed rows that the same condition in a `SELECT` did not. It is now bound as a comparison with a variable of the subquery's type, and the values take that variable's place at the end.

The last fix has a cost that an independent test found. `json` has no `=`, in a query or in PostgreSQL, so a stored policy that compares it in this way no longer binds (`stored_policy_over_json_stops_binding`). It hides all rows, and the changelog has a step for it.

`no_way_in_betrays_a_hidden_row` expected a session with `row_security = off` to get the filtered rows. It now demands the refusal for each of its queries, and then the same rows as before.
