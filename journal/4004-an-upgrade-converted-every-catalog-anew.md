# 4004: An upgrade converted every recent catalog anew

**Found by** an independent test of imports, as `imports_and_clocks.upgrade_converts_every_recent_catalog_anew`.

**How it showed.** With 300 views and 100 recent tokens, an upgrade from format 2 took 44 CPU-seconds, with all nodes down.

**Cause.** The ledger names a catalog for each recent statement. Every view and node of each was converted, and every plan was examined for known faults.

**Fix.** Each distinct view and node is converted once. Only the plans of the newest catalog are examined, and the earlier catalogs get its findings. The case, which has 60 tokens, now takes 3 CPU-seconds in a lightly optimized build. Each catalog must still be read and written whole.

**Test.** `repeats::tests::upgrade_converts_every_recent_catalog_anew` shows that the result is that of a full conversion, and that no view is converted twice. Only the case judges time.
