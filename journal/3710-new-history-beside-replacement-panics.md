# 3710: A new history beside a replacement made workers panic

**Found by.** An independent test of migrations, with the case `new_history_beside_replacement_panics`.

**How it showed.** One request gave a table a history, and replaced a view by one that read it. Every worker panicked, and the request failed.

**Cause.** The view was staged, and the history was not.

**Fix.** The request is refused with 55000 before anything is staged. Staging the history was rejected, because a request that is given up could not take it back. The case accepts this refusal, and no other failure.

**Cost.** It takes two transactions.

**Tests.** `new_history_beside_replacement_panics`, in `crates/serve/tests/it/migrations.rs`.
