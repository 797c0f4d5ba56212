# 3398: A hung store filled a gateway

**Found by.** An independent test of disk faults, as `hung_store_fills_gateway`.

**How it showed.** While every `fsync` of a directory hung, three producers timed out and sent again. A gateway with `--memory 256MiB` took 560 MiB after 75 s, and each further try added its batch.

**Cause.** A write that was given up gave its share of the memory back, but its task stayed in the queue of the store's threads, with its bytes. Aborting such a task does not help, since Tokio frees it only when a thread takes it.

**Fix.** A write waits for one of 32 turns before it is queued, and is freed if it is given up meanwhile. The 32 that hang keep their bytes.

**Tests.** The case, which takes over a minute, and a unit test of the same name.
