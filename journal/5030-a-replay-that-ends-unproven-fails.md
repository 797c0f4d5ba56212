# 5030: A replay that ends unproven fails

This narrows what stood after [5021](5021-a-replay-proves-itself.md).

**The problem.** Three plain uses still lost acknowledged rows, each beside a history of 150 batches.

| Use | What happened |
| --- | --- |
| A program starts its counter again, and opens with the same batch as before. | Its other batches were acknowledged and dropped, and it exited with 0. So it went in Python and in TypeScript. |
| A namesake has eight batches in flight over HTTP. | The first got 409. The other seven got 200, and were dropped. |
| A table gets a `CHECK` that its old rows fail, and a program that skips bad batches replays with nine new ones. | The old batches were refused, so the new ones took the numbers 2 to 10, and were dropped. Under format 4's contract they were stored. |

**The fix** has two parts.

- The log keeps the hashes after a producer's first 64 batches, and not only the first. A program that begins at 1 now fails at the batch that differs, unless it repeats 64 exactly. That takes up to 504 bytes more, and only for a producer with over 65 batches.
- A client whose last acknowledgement is unverified has not succeeded. `finish` says so in all three clients. Programs that follow the earlier manual never call it, so the Python and TypeScript clients also fail the process when it exits. A Rust program must call it, since a panic in `drop` would hide the error that ended the run.

Python can change the status of an exiting process only with `os._exit`, which skips what is left of its clean-up. A program that names its producer is one that survives a crash.

**What was tried for the rest, and lost.**

| Option | Why |
| --- | --- |
| Failing at the first unverified acknowledgement | A true replay of over 129 batches could then never finish, and a program may resend any old batch over HTTP. |
| Holding `send` back until the proof comes | The proof needs the later batches, which the program makes only after `send` returns. |
| Hashes at growing intervals | A replay that differs would fail sooner, but some rows would still be acknowledged first. |
| Pages of all hashes in the store, which a gateway reads for an old number | It would close the gap for batches of format 5. It needs a new kind of object that backups, restores and the collector know, and that is never deleted. It was not built, and is the way to go on. |

**What stands** is in the known issues. Over HTTP, other rows under a number in the middle of a history, or from format 4, get 200 with `unverified`. In a client such an acknowledgement is followed by a failure, unless the process is killed first or runs in a browser. A replay across a new `CHECK` fails if the history has over 129 batches.

**What held.** A replay of 250 batches stored each once while the coordinators and the gateway were killed by turns, and so did one after a restore, where a changed replay stored nothing. `freshet ingest` resumed a killed load of about 900 batches, and refused a changed file and another `--batch-kib`. The Python client of format 4 replays against the new gateway.
With 600 producers of 66 batches each, a coordinator's peak memory went from 46 to 62 MiB, the load included, and its largest snapshot had 163 kB.

**Tests.** `short_replay_ends_in_false_success` and `the_rust_producer_proves_its_replay`. The tests of 5021 now have longer histories, and fail if one of the first 64 batches is not compared.
