# 3398: A hung store filled a gateway

**Found by.** An independent test of disk faults, as `hung_store_fills_gateway`.

**How it showed.** While every `fsync` of a directory hung, three producers timed out and sent again. A gateway with `--memory 256MiB` took 560 MiB after 75 s, and each further try added its batch.

**Cause.** A write that was given up gave its share of the memory back, but its task stayed in the queue of the store's threads, with its bytes. Aborting such a task does not help, since Tokio frees it only when a thread takes it.

**Fix.** The queue has only a weak reference to a write, so one that is given up is freed. The 32 that hang keep their bytes.
The first version had a semaphore before the queue. A review pointed out that futures which are not being polled could then hold all its permits.

**Tests.** The case, which takes over a minute, and a unit test of the same name.
