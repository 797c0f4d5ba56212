# 2721: A view's rows of a whole stage are added up in one pass, and owners keep their state

## The problem

On four members with epochs of 50,000 events, the aggregates and top-Ns took 20 of Courier's 48 µs an event: 10.8 before the shuffle and 9.6 after it. The kernel's prototype takes about 10 for the same work, without undo.
Over half of the senders' time went into evaluating terms and numbering their values, again for each chunk. The loops that add up took 3%. A kernel yields more and smaller chunks than a star join did, and each made its own records.

## The design

- A pre-aggregation holds up to 65,536 rows of any number of chunks. Each view then makes one pass over its rows of all of them, and one record for each group.
- A term has one dictionary for those chunks. Over a kernel's lasting dictionary, its results, classes, codes and addends are kept from epoch to epoch, so that a chunk costs only a gather.
- Filters are bitmaps of words, and a term with up to 64 classes is tested by a mask. A group is its codes packed into 64 bits. A `FILTER` makes weights zero, and lists no rows.
- Sums have 64 bits, 128 bits or any length. The form is chosen for each pass from a bound on the magnitudes, so the loops need no check for overflow. Floats and plain `numeric`s are scaled to integers.
- A minimum of numbers works on ranks, cancels what a replay retracts and adds again, and encodes only what it sends.
- A DISTINCT hands its counts to the group's owner under the encoded key, with no decoding or second grouping.
- `multiversion` chooses the vector instructions of four inner loops at run time. Their own gain was not measured.

The owners' state and records keep their layout, except that an exact number is now only as long as it needs to be. So there is no second operator for format 2.

## What each change gained

These are single runs of `engine_cost` on Courier with the kernel, without link-time optimization, on a machine so busy that equal runs differed by a tenth. The figures are CPU µs an event, and all digests were equal.

| change | members, epoch | in | before | after |
| --- | --- | --- | --- | --- |
| one pass, and terms kept by dictionary | 4; 50,000 | senders | 10.1 | 7.9 |
| the same | 16; 5,000 | senders | 49 | 44 |
| counts by encoded key, leaner merges, no finishing of modest sums just to look for errors | 4; 50,000 | owners | 8.1 | 7.6 |
| the same | 16; 5,000 | owners | 26 | 23 |
| a term over several dictionaries once for each combination | 4; 100,000 | senders | 5.9 | 5.2 |

In the last pair, the operators that had not changed were 6% quicker too. Timing each term found that case: a sliding window's bound reads two columns of its clock, and was computed for every fact.

With new seeds for events and views, the whole engine compares with 65a05881 as follows. That includes the kernel, the new checkpoints and [the placement](2720-small-aggregates-on-few-vnodes.md).

| µs an event | senders | owners and top-Ns | all |
| --- | --- | --- | --- |
| Courier, 1 member, epochs of 50,000, 1M events | 6.3 → 4.8 | 6.6 → 6.9 | 33 → 27 |
| Courier, 4 members, epochs of 50,000, 2M events | 12.8 → 7.1 | 10.7 → 8.0 | 54 → 34 |
| Courier, 16 members, epochs of 5,000 | 27 → **35** | 35 → 27 | 159 → 154 |
| the BI mix, three runs | 2.4-2.7 → 2.4-2.7 | 3.4-3.9 → 3.0-3.6 | 8.9-9.3 → **10.8-11.5** |
| Tidewater, three runs | 0.18-0.22 → 0.17-0.20 | 0.29-0.35 → 0.25-0.29 | 0.99-1.20 → 1.04-1.22 |

**The BI mix was to fall to a third, and it rose.** Its saves went from 0.9 to 2.6 µs, and the rest is about level. Netting a journal missed the cache once for each change, so its probes are now prefetched. In one pair of runs after those above,
that took the saves from 3.0 to 1.8 µs on the BI mix, and from 4.0 to 2.4 on Courier. With small epochs the senders cost more than before: 27 µs behind the old star join, and 49 behind the kernel before this work.

## The roofline

An event makes about eleven records on four members. The prototype pays some 0.45 µs for each, to write, send and apply it. Freshet now pays about 0.65 µs to make one, terms included, and 0.7 to apply it, with its undo and its result rows.
Two independent cache misses for each record would take 15 ns, so neither is near the hardware. The profile is flat: no function of the aggregates has more than 1.3% of the time.

## What failed

- **Merging a kernel's small batches into one chunk** (38926733). A stage had only 3.6 batches on average, and copying their columns cost as much as the evaluations that it saved.
- **Evaluating every small dictionary whole.** One that kept gaining values was evaluated again for every few rows: 11M values for 0.5M rows. It is now evaluated once its rows have cost as much.
- Holding 262,144 rows, together with evaluating only the used range of a dictionary, gained 1%.

## What was not built

- **Columnar messages and packed groups that change in place.** Framing and reading a record is about a twentieth of its cost. A new layout of the state would keep the old owner alive for format 2.
- **Minimums with a floor.** An owner has no way to ask the kernel for a rescan, so it still keeps every value. Those heaps are a third of the time of the groups' owners.
- **Pairs at the vnode of their value.** They are placed by group and block.

## Open questions

- With small epochs, a member makes about 650 passes of 28 rows in each epoch, and evaluates 430 terms for about 100 rows each, all with cold caches. Only keeping a short epoch's facts on fewer members would cut that by much.
- If a kernel's dictionary only ever grew at its end, a term could extend its results and not start again.
- A sum of plain `numeric`s in an expression takes 200 ns a row, and is Courier's costliest term.
