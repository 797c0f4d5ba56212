# 3001: Appended facts are bit-packed by page

## The problem

A kernel kept its facts in the row codec, at 55 bytes for one of Courier's pings. The prototype took 21.

## The choice

A page has up to 256 rows of equal length. Each field is its distance from the least of its column in that page. Times in whole milliseconds are divided first, floats with few decimals become integers, and other values are stored once for the page.

- *Rejected on paper: slots in place of foreign keys,* as in the prototype. Slots belong to a thread, and a page must move and spill by itself.
- *Rejected on paper: pages by column.* A replay takes a few rows of each page, and would miss the cache once for each column.

Facts that may be retracted stay in the row codec. The cache of copies now forgets only the keys of its largest path, and keeps its dictionaries. So its limit went from 16 MiB to 4, which was not timed by itself.

## Figures

| Courier, 4M events, four members | Before | After packing alone |
| --- | --- | --- |
| Bytes of a ping in its page | 55 | 14 |
| MB in the shards of pings, and of app events | 141, 110 | 86, 71 |
| MB in all shards | 492 | 379 |
| CPU-seconds to place and store facts | 2.2 | 2.8 |

**Replays did not get measurably quicker**, although that was half of the reason. A key is unpacked, encoded and then hashed, where it was split off and hashed before.
A replay over spilled facts still reads a page of about 4 KiB for a lone fact, but there are a quarter as many bytes in all. That was not timed.

## Open questions

- Copies are now the largest part of most shards: 4.4 MB beside 0.3 MB of facts for the order items of one member. They are in the row codec, and each path has its own.
- A page of one row is larger than the row, since each column has 12 bytes of header. Tiny epochs make such pages.
