# 3703: A truncating transaction saved an empty view

**Found by.** An independent test of migrations, with the case `truncating_transaction_archives_empty_view`.

**How it showed.** After `TRUNCATE`, a view showed its stored rows, unless the transaction also created any materialized view. A rename had the same effect, by the code.

**Cause.** The gateway guessed which stored view a rebuilt one stood for, from its name, its text and one flag for the whole transaction.

**Fix.** DDL reports each view's predecessor. A view shows that one's rows unless its query, or one behind it, has been rewritten.

**Cost.** None.

**Tests.** `truncating_transaction_archives_empty_view`, in `crates/serve/tests/it/migrations.rs`.
