# 3712: A failed query kept its SET

**Found by.** An independent test of the clients and connectors, with the case `failed_query_keeps_its_set`.

**How it showed.** `SET search_path = archive` outlived the failure of its simple query, so the next `DELETE` emptied another schema's table. `failed_query_keeps_its_settings` found it too.

**Cause.** Only `BEGIN` saved the session's values.

**Fix.** A transaction's first change of a value saves them.

**Cost.** None.

**Tests.** `failed_query_keeps_its_set`, in `crates/serve/tests/it/migrations.rs`.
