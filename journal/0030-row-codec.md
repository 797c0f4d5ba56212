# 0030: Rows are short bytes that sort

**Problem.** A row's bytes are its hash key, its place in an ordered index, its record in a shuffle, its entry in the
journal and its part of a checkpoint. So each byte is paid for about five times, and the format is fixed for as long as
any checkpoint lives.

**Options.** Arrow has a row format that sorts (`arrow-row`). It gives every integer its full width and a validity byte,
and pads strings to blocks. Ours (`rows::Codec`) gives an integer one byte for sign and length and then only the bytes
that it needs, and ends a text with a byte that UTF-8 leaves free.

Tidewater's rows, in batches of 4,096, on four seeds of which one has 30% of its events on one key. The two were timed
in turn on each batch, and every batch was decoded and compared. The machine was shared, at a load of about 80.

| table | format | bytes a row | encode, ns | decode, ns |
| --- | --- | --- | --- | --- |
| pings | `arrow-row` | 52 | 22-39 | 34-57 |
| pings | ours | 23-26 | 31-50 | 46-77 |
| moves | `arrow-row` | 61 | 27-28 | 58-60 |
| moves | ours | 36 | 43-45 | 76-78 |
| shipments | `arrow-row` | 73 | 39-52 | 60-81 |
| shipments | ours | 36-37 | 48-62 | 72-95 |

**Decision.** Ours. It is 41% to 55% smaller and 17% to 60% slower. Encoding and decoding are under a tenth of the
engine's profile, and the rest is mostly cache misses, copies and fresh pages, which follow the size. We did not run the
whole engine on `arrow-row`, so that last step is reasoning and not a measurement. Two more things settled it: Arrow does
not promise that its format stays the same between releases, and keys need `-0 = 0` and `'1 month' = '30 days'`.

**Cost.** About 500 lines of our own, held to PostgreSQL's order by property tests and pinned by a test of exact bytes.

## The key hash
XXH3-64 of the encoded key, and bits 32 to 43 are the vnode. The top or bottom bits would be the obvious choice, but
hash tables use just those, and all the keys in one vnode's table would share them.

## A wrong guess
We expected to be faster than `arrow-row` too, for writing half the bytes. Lengths that vary from row to row cost more
than the bytes save.
