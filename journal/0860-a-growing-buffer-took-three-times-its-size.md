# 0860: A growing buffer took up to three times its size

**How it showed.** `a_worker_stays_within_its_budget_while_a_runaway_is_found_..` failed now and then, with 457 MiB where 456 are allowed. Its passing runs were within 10% of that.

**Cause.** The supervisor counts what a stage holds. But mimalloc copies a buffer to grow it, and returns the outgrown blocks only when it is next called. A stage that fills one payload hardly calls it.

**Fix.** Blocks of 32 MiB or more come from the C library, which grows them in place with `mremap` and unmaps them when they are freed. mimalloc returns its free memory each time that such a block grows.

**Tests.** That one, and `a_huge_buffer_takes_little_more_than_its_contents_while_it_grows` in `allocator`.

**Cost.** Such blocks have no huge pages, and are not used again. We did not measure that.

**What still stands.** Three tests lost their bound on memory in [0520](0520-the-swap-file-is-gone.md). The cases `edit_passes_memory`, `batch_passes_memory` and `spread_runaway_passes_memory` now check it on the same input.
This fix does not help them. In the first two, the epoch's changes alone take 100 and 180 MB, and are held several times until a checkpoint has them. That needs an epoch that can spill.
In the third, each of 32 threads is still within its rows' credit when together they have filled the worker.
