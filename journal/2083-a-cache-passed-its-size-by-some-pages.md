# 2083: A cache passed its size by some pages

**How it showed.** [A review](1773-a-review-of-1770-and-1771.md) found a worker's folder up to 24 KiB larger than `--cache-size`.

**Cause.** Until the next measurement a write counted by its bytes, although a file's last page takes as much room as any other. Nothing was left for the folder itself, or for the blocks in which a file system maps a sparse file.

**Fix.** A write counts by its pages, and 1/256 of the size is left for the file system, up to 64 MiB. That reserve is an estimate, since file systems differ.

**Test.** `cache_passes_its_size_by_no_last_pages_..` in `worker/src/cache/folder.rs`. The case `workers.cache_passes_its_size` saw at most 31.9 of 32 MiB.

**Cost.** A cache holds up to 0.4% less.
