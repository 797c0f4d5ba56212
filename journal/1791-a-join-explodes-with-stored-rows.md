# 1791: A join explodes with its stored rows

Case: `workers.explosion_with_stored_rows_holds_up_all`.

**How it showed.** One side of a join had 100,000 stored rows under one key, and the other side got a batch of as many. The view was over a retention. It was not stopped, and its pool waited for ten billion pairs.

**Cause.** A trial took a join for exploding only if one batch's changes made a billion pairs *with each other* ([1000](1000-only-one-change-is-proof.md)). Each pair is cheap, so the view did not spin either.

**Fix.** In a trial, a join counts its changes by key. When the first change of a frequent key has found over 4,096 rows, the key's other changes are expected to find as many. Two billion such pairs are an explosion too.
A first attempt drew the line at one billion, and brought `meeting_batches_stop_view` back: the stored rows include the batch's own on the other side.
A join that is being resumed is spared this rule, since nothing else would give its view the rows back.

**Test.** `explosion_with_stored_rows_holds_up_all`, in `dataflow/tests/it/blame.rs`. With real processes the view was stopped after 6.5 s of CPU time.

**Cost.** In a trial, a join sorts eight bytes for each of its changes. Such a view needs a `RESUME`, during which its pool does wait.
