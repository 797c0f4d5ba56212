# 0504: A hot key is no slow worker

Case: `workers.hot_key_is_slow`.

**How it showed.** With `--threads 4` and one hot key, a healthy worker was found 60 times too slow, and its vnodes moved four times in 25 s.

**Cause.** A worker's speed is the time on the clock that its jobs take, over their CPU time. Only the first thread's CPU time was counted, and that thread was waiting for the one with the hot key.

**Fix.** Each piece of work that the threads do together counts with the CPU time of the busiest.

**Test.** `engine::tests::hot_key_is_slow` in `dataflow`.

**Cost.** With several threads, each reads its CPU clock twice for each stage.
