# 1463: The log's markers slowly filled a directory

**How it showed.** The log left a file in `retired/` for every 256 entries, for ever ([1025](1025-coverage-outlived-its-views.md)). That is up to 1.2 million files a year, or 5 GB with blocks of 4 KiB, which nothing could free.

**Cause.** A marker fences a leader that has stalled, for however long, so none could be deleted.

**Fix.** In a directory, one marker in `retired-eras/` takes the place of 256 others. It is written before they are deleted and read after them, so no reader misses both.
A bucket is left as it was. Its markers take a few bytes each and are never listed, and the second read would delay every acknowledgement.

**Test.** `retired_markers_fill_directory` in `coordinator/src/log/tests.rs`.

**Cost.** Each append to a directory looks for one more file.

**What is left.** The ledger's list of history pages still grows with the retained input. With a page every 20 s, a made-up ledger of a month takes 7 MB in a snapshot and 17 MB in memory. One of a year takes 88 MB and 200 MB,
and 0.2 s for each of the two copies that the leader makes every 10 s. Merging pages would gain only a constant factor, and delete pages that queries are reading. It needs a tree of pages, which we had no time for.
