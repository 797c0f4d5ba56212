# 1402: A stopped copy stranded its reader

**How it showed.** A view over a retention, in a pool of its own, read a view of the default pool. Its pool passed `max_lag`, which stopped both it and that pool's copy of its source.
[1400](1400-a-stop-keeps-the-views-state.md) kept its rows, but no statement could bring them back.

**Cause.** `RESUME` of the reader is refused while the copy is stopped, and `RESUME` of the source because another pool serves it. Only `CREATE OR REPLACE` builds the copy again, and that was refused because the reader would have been built again too.

**Fix.** If a view is replaced by the same query, its rows stay the same. A stopped reader over a retention is then not built again. It gets a new id, keeps its plan and its origin, and stays stopped until `RESUME`.
That finds each source's successor by its place in the reader's plan, and no longer by its origin.

**Test.** `stopped_copy_strands_reader_only_until_it_is_replaced`, in `freshet/tests/it/runaways/kept.rs`.

**Cost.** It takes two statements. It does not help if the source is itself over a retention, which needs the two views to have been created in one request: replacing that one would lose its own rows. [1405](1405-a-view-that-only-some-pools-have-stopped.md) covers that.
