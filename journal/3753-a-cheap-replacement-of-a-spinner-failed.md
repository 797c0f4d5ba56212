# 3753: The cheap replacement of a view that spun failed

**Found by.** An independent test, with the case `cheap_replacement_of_spinner_is_stopped`.

**How it showed.** A view was replaced just before it was forked off, and the statement got `replacement_failed`.

**Cause.** The new view was planned to share state that the fork then took away. A plain `CREATE` resumed such a view, but a replacement was given up.

**Fix.** The catalog records that reason, and the gateway that has the request stages it again, up to eight times. If its client has left, the request stays given up.

**Cost.** `GivenUp` has a new variant.

**Tests.** `cheap_replacement_of_spinner_is_stopped_no_more`, in `crates/freshet/tests/it/runaways/statements.rs`.
