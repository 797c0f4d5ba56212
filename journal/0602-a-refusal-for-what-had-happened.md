# 0602: A refusal for what had happened

**How it showed.** `BEGIN; DELETE ..; ROLLBACK` succeeded and the rows stayed deleted (`rollback_keeps_writes`). A script that failed halfway got the same 400 as one that had done nothing (`failed_request_half_applied`).
An `INSERT` that was answered with `query_canceled` was stored (`cancelled_write_applies`).

**Cause.** A session did not know which of its statements had taken effect.

**Fix.** It now records whether each write or DDL changed something, changed nothing, or is still with the coordinator, and every error passes through `Session::explain_failure`.

- `ROLLBACK` and `ROLLBACK TO` fail with 2D000 if a change lies behind them. Over HTTP such a script is refused before it runs.
- A request that fails after a change gets 409, and its message says how far it came. If later DDL was left out, what the earlier DDL had made is dropped again, unless another client has written to it.
  A script whose earlier DDL could not be undone in that way, and which has more to follow, is refused before it runs.
- A cancellation that comes too late is 40003, or 503 over HTTP, and so is a write whose verdict was lost.

**Tests.** Those named after the cases, in the gateway's `writes.rs` and `postgres.rs`.

**Cost.** A client that rolled back its writes, and never noticed that they stayed, now gets an error. Page 0760 says which scripts must be split.
