# 3758: A lookup that came and went doubled its kernel's state each time

**Found by.** The fuzzer, with `freshet-fuzz stops` and the seeds 122 and 143.

**How it showed.** Neither seed ended, and one run had taken 11 GB when we ended it.

**Cause.** A kernel removes a lookup that no view uses by adding the negation of each term in its indexes. A scan also has the terms that cancel each other, until they are merged on disk. The next lookup gets the same number, so each removal doubled them.

**Fix.** The terms are netted first.

**Cost.** None.

**Tests.** `a_lookup_that_comes_and_goes_does_not_double_its_kernels_state`, in `crates/sharing/tests/it/retentions.rs`.
