# 3714: SUBSCRIBE took a column for a text

**Found by.** An independent test of the clients and connectors, with the case `subscribe_takes_column_for_text`.

**How it showed.** `SUBSCRIBE v WHERE owner = author` filtered by the text `'author'`, and `-'5'` lost its sign.

**Cause.** The condition was parsed like the value of an option, where a bare word is a text.

**Fix.** Any word but `true` and `false` is refused, and so is a sign without a number.

**Cost.** None.

**Tests.** `subscribe_takes_column_for_text`, in `crates/serve/tests/it/migrations.rs`.
