# 1502: A jump of the leader's clock forgets no recent error or move

**How it showed.** A review suspected it, and a test confirmed it. A view went into error and healed, the epochs' time jumped by an hour, and the view went into error again. A subscriber who resumed from four epochs before got a snapshot.

**Cause.** A view's errors, and its stays in a pool, were forgotten 130 s after they ended, by the epochs' times. The changes themselves age epoch by epoch, so they were still there.

**Fix.** They are also kept for 2,000 epochs, which is as far back as a new gateway knows. A steady clock in the ledger would be exact, but it would change the state in every epoch of an idle cluster.

**Test.** `a_jump_of_the_clock_forgets_no_recent_error` in `crates/dataflow/tests/it/results.rs`.

**Cost.** A view whose error changes in every epoch keeps 2,000 entries where it kept 1,300.
