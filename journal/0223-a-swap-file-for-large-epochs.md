# 0223: A swap file for very large epochs

**Problem.** An epoch can't be divided, and one edit of a dimension row can change millions of rows. Those rows exist as payloads, as
records, in the tables, in the undo journal, in the view's recent changes and in the next checkpoint. State can be flushed only once a
checkpoint holds it, so none of these could go to disk. A worker either went far past its budget or stopped the view, and sometimes did both.

| Option | Outcome |
| --- | --- |
| Spread a replay over many epochs | Not built. A view would show a part of an edit, so it would have to fall behind by itself, as a pool does. |
| Give each of the six structures its own way to spill | Not built. Operators borrow their records as slices, so each would need a second code path, and a seventh structure would be forgotten. |
| **Allocate in a mapped file once the heap is full** | Chosen. It is one mechanism below all of them, and no operator knows of it. |

## What the file costs

These are for 512 MiB on ext4, in a small C program that unmapped the pages after every 500 random accesses.

| | Default | `MADV_RANDOM` |
| --- | --- | --- |
| First write, in order | 0.18 s | 0.56 s |
| One random write | 76 µs | 3.9 µs |
| Resident after 100 random reads | 175 MiB | 7 MiB |

By default the kernel maps large folios, so the resident size can't be controlled. We use `MADV_RANDOM`.

## Results

One worker has `--memory 128MiB`, and so may take 328 MiB. One dimension row comes or changes, and its facts have 128 bytes of text each.
Each figure is one run, on a machine whose load average was between 40 and 80, and the runs were not at the same time.

| The view | Before: peak and outcome | After: peak and outcome |
| --- | --- | --- |
| An aggregate over a star join, 2M facts | 461 MiB, right after 4.4 s | 282 MiB, right after 5.9 s |
| The same over an ordinary join | 378 MiB, stopped | 285 MiB, right after 6.6 s |
| The joined rows themselves, 1M facts | 290 MiB, stopped | 310 MiB, finished after 7.0 s |
| `count(DISTINCT note)`, 2M facts | 1,793 MiB, stopped | 318 MiB, right after 30 s |

Six more edits of a million rows, or of 30,000 rows of 10 kB, ran three at a time on four cores at a load average of 70 to 80, with `--memory 64MiB`.
One had four threads, and in one a worker was killed meanwhile. All answers were right, and no heap passed 168 MiB. But in three the process reached 292 to 325 MiB,
where 264 MiB are allowed, because the file's pages were unmapped late.

One worker of 32 MiB ran Nexmark q20 at full speed without subscribers: 2M events at 102,000 a second, with a peak of 181 MiB.
Its answers were not checked. That worker used to stop the view in its first large epoch.

A delete of 2,048 rows of a megabyte kept an unrelated view waiting for 12.0 s. It is honest work, and three quarters of it was the kernel
zeroing fresh pages. The journal doubled its buffer again and again, and the table's changes were copied for live queries that could never have
taken them. With the journal in pieces and without that copy, the wait was 3.8 s (6.7 s with four clusters on four cores), and the peak fell from 8,670 MiB to 3,952 MiB.

## Wrong guesses

- "Operators read their records in order, so the file needs no help." The first version took 36 s for the joined rows and 54 s for the
  `count(DISTINCT)`, and up to 583 MiB of the file were mapped between two checks. A sink went over all its records once for each of 32 parts,
  and sorts and hash tables touched them at random. Records are now copied into groups of vnodes first, in one pass.
- "A payload may as well begin as large as the last epoch's." That memory was charged to whichever view sent first.

**Price.** The file has no checksums. An operator with one large hash table still meets many page faults, which is most of the 30 s above.
A window function is worse: renumbering a partition of a million rows with `--memory 64MiB` took 12, 32 and 46 s in three runs.
All these runs stayed in the page cache, so we have not measured a machine that really has to write the file out and read it back.
