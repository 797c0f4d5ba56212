# 1771: A cache passed its size

Case: `workers.cache_passes_its_size`.

**How it showed.** With `--cache-size 32MiB`, a worker's folder took 33 to 36 MiB.

**Cause.** Only the wanted parts of a file were counted, and the rest was not freed until it was over an eighth of them and 128 KiB. The files of a worker's earlier life were not counted at all,
for the half minute until they were removed. And a measurement of the folder forgot the writes that overlapped with it.

**Fix.** All of these take room, but for the parts of a file that another worker uses too. Once three quarters of the size are taken, every unwanted page and file is freed at once.
A worker that does not yet know all that it needs does the same if its own runs would not fit otherwise. Writes count by their bytes between two measurements, so a new file may pass the size by less than a page.

**Tests.** The two whose names begin with `cache_passes_its_size`, in `worker/src/cache/folder.rs`.

**Cost.** A cache is full a little sooner, and one that is nearly full punches more holes.
