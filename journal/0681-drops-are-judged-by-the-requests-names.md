# 0681: Drops are judged by the names in the request

**How it showed.** Pointing a plain view elsewhere, and dropping what it had read, ended the live queries over it
(`repointed_plain_view_ends_stream`).

**Cause.** The drop of anything that a query depended on counted as the drop of its view.

**Fix.** Only the relation that the query names counts. When one below it changes, the query is planned again.

**Test.** `repointed_plain_view_ends_stream`, in `gateway/tests/it/live.rs`.

**Cost.** None.
