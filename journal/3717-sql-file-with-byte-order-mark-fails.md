# 3717: A file with a byte order mark was a syntax error

**Found by.** An independent test of the operator's tools, with the case `sql_file_with_byte_order_mark_fails`.

**How it showed.** `freshet sql --file` failed on such a file, with an error that did not name the cause.

**Cause.** The mark reached the parser.

**Fix.** The gateway skips a mark at the start of a script, whichever client sent it.

**Cost.** None.

**Tests.** `sql_file_with_byte_order_mark_fails`, in `crates/serve/tests/it/migrations.rs`.
