# 3756: A pool without views made and ended twins for ever

**Found by.** The simulator, with `freshet-sim 1232140011 --mixed`.

**How it showed.** The pool had two new generations every 0.8 s after the faults had ended, and never became healthy.

**Cause.** Its workers had unequal memory, so the state took 29% of it without twins, and 75% of one twin's. A pool that counts as unused neither waited before it made twins, nor counted their short lives.

**Fix.** It counts them, and skips the wait only while there has been none. A lack of workers is still excused.

**Cost.** Such a pool gets its next twins after 8 s or more.

**Tests.** `so_do_those_of_a_pool_without_views_that_lacks_the_memory_for_them`, in `crates/coordinator/src/steer/twinning.rs`.
