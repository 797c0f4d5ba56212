# 0031: A slice is narrowed, not compressed

**Problem.** Every event is packed once by a gateway, stored, and unpacked once by a worker. The first format
(`a7239c0`) was Arrow's own buffers, so that decoding would copy nothing, and the store put lz4 around it. In the first
profile of a whole cluster lz4 was the largest function outside the kernel, and the gateway took 4.3 to 6.4 CPU-seconds
for 20M events: a fifth to a third of what all processes together may spend.

**Options.** Keep lz4 over the buffers; or use what we know of the columns (`48198b8`). Integers and times become their
distance from the slice's least, in 1, 2, 4 or 8 bytes. Texts with a few short values become a byte each. Only floats and
other strings still go through lz4, and the store keeps the block as it is.

Slices of 4,096 rows, on four seeds of which one has 30% of its events on one key. The two were timed in turn on each
slice, and each was decoded and compared. The machine was shared, at a load of about 80.

| table | format | bytes a row | pack, ns | unpack, ns |
| --- | --- | --- | --- | --- |
| pings | buffers and lz4 | 23 | 69-111 | 22-40 |
| pings | narrowed | 15-16 | 18-35 | 13-25 |
| moves | buffers and lz4 | 29-31 | 108-112 | 36-39 |
| moves | narrowed | 22 | 20 | 15-16 |
| shipments | buffers and lz4 | 29-32 | 116-159 | 31-42 |
| shipments | narrowed | 30 | 16-23 | 12-17 |

**Decision.** Narrowed. It packs three to seven times as fast, and is smaller but for shipments with a hot key. In the
next run of a cluster the gateway took 3.1 CPU-seconds for 20M events (one run, with other changes in between).

**Cost.** Widths are whole powers of two, so a column with a range just over 2^32 takes eight bytes: that is why
shipments gain no space. One outlier, or the zero under a NULL, widens its whole slice.

## A wrong guess
"Decoding copies nothing" was worth nothing. lz4 had already written every byte once, and more slowly than a loop that
widens integers.
