# 3030: Sparse DISTINCT pairs share pages

## The problem

After 4M Courier events, DISTINCTs held 124 of 573 bytes an event. The guess was that sparse integers took them, and that delta coding would do. A dump of all keys showed otherwise.
Four of the six largest count a *text*, the session. The largest had 539,000 pairs in 538,000 groups, with 47 bytes of group in each key.

## The options

These sizes were estimated from the dump, for two draws of the views.

| MB | first draw | second draw |
| --- | --- | --- |
| an entry for each block of 64 neighbours, as before | 443 | 295 |
| pages of a group's values within each vnode | 273 | 147 |
| the same, with a group on one vnode | 207 | 113 |
| pages of a value's groups | 317 | 223 |
| pages of a group's nearby values | 293 | 216 |
| **the better of the last two, for each DISTINCT** | 188 | 161 |

Pages of a group's values were not built. A new text lands in any page, so each pair would put a whole page into the journal and the next checkpoint. A session's pairs arrive together, as do those of a group with a time in it.
Hashing keys to 16 bytes was not tried, since it is not exact.

## The design

- A page has at most 256 bytes beside its first group. A longer one is split, in the end into the entries of before, and then only counts them. So no update copies much, and nothing is left when the rows have gone. A limit of 448 bytes changed nothing.
- The layout follows from a DISTINCT's types and its placement, which never change. One that is placed on all vnodes has no pages, and all those of format 2 are. So no plan has a new field, and nothing is converted.
- Pairs by value put a busy value on one vnode. So they are used only for values that look countless, in aggregates that are a small part of their table's work.

## Results

Each row is one run of `engine_cost` beside the earlier build on the same core of a busy machine: all of Courier, 4M new events, the first draw, four members. The digests were equal.

| which DISTINCTs have pages | their bytes an event | all state | checkpoints | CPU time |
| --- | --- | --- | --- | --- |
| none | 124 | 573 | 2,011 MB | |
| all that can | 80 | 529 | 1,863 MB | +3.3% |
| texts with two grouping columns, integers with three | 82 | 531 | 1,877 MB | +0.7% |
| **texts with two, integers with four** | 93 | 542 | 1,922 MB | +0.4% |

Pages were expected to be quicker, since they need fewer probes. They cost 35 to 55 ns more for each record, in naming, copying and journaling. Dense blocks paid that for nothing.
The last row also has a short way for blocks of one row, which gained nothing that showed by itself.

The rule was chosen with a third draw in view too. There, after 2M events, DISTINCTs went from 99 bytes an event to 88, and the CPU time fell by 0.6%. **So the gain is 2 to 5% of all state, and the target of 300 bytes is far off.**
With the third row's rule, the BI mix and Tidewater kept their size, and they and 16 members with epochs of 5,000 events kept their time within 0.4%.

## The review of 3020 to 3022

The ranks of minimums, their meeting with format 2's heaps, the skipped checks for overflow, the netting of percentiles and the pooling of facts were read for wrong answers, and none was found.
The fuzzer found none in 103 new seeds of `large` and 77 of `dashboards`. No real cluster was run for this.

## Open questions

- Many views count the same sessions by different groups. Numbering the sessions once for all of them would make their blocks dense, and save time too.
- Integers with three grouping columns would save more for under 1% of the time. That is one number in `Paging::new`, but stored state depends on it.
- A table with one or two aggregates gets no pages, since its placement looks like format 2's.
- A very busy value of a paged DISTINCT has not been tried on many workers.
