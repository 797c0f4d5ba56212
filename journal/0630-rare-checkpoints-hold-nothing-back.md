# 0630: Rare checkpoints hold nothing back

**How it showed.** With `--checkpoint-interval 1m`, one row a second got 429 from 15 s after each checkpoint (`rare_checkpoints_refuse_batches`).

**Cause.** Admission allowed a row to go without a checkpoint for 15 s, whatever the interval.

**Fix.** It allows three intervals, if that is longer.

**Test.** `rare_checkpoints_refuse_batches` in `coordinator/src/seal/admission.rs`.

**Cost.** With a long interval a recovery replays more, which is what the flag asks for.
