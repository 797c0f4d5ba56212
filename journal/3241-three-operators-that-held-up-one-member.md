# 3241: Three operators that held up one member

These were found as in [3240](3240-a-large-pool-spreads-its-state-further.md), the first two only by running the hand-written views for 20M events. Means hid both. One showed in the longest calls, and one in the growth of the busiest member.
All figures are single runs on 75 members, with equal digests.

## A heap was netted as a whole

A shortlist keeps its rows in pages, and netted them all whenever they had doubled. For `crawlers_1` that took 196 ms after 20M events, and grew with the history. On 300 real workers the operator took 639 ms, and a view was forked off that by its id is this one.

A heap whose next check would be of over 2 MiB now gives each change a page of its own, which the index nets at once. That needs no new stored form. The longest call was then 29 ms, and the operator's whole time 154 ns an event against 177.
That run also had four times the lanes, which accounts for most of the gain at this age. A unit test shows the bound.

Netting a few neighbouring pages in each epoch was considered. Pages are filed by their least value, so a row and its retraction are seldom neighbours.

## A key with few new rows and many old ones

A join found a key hot if it had an eighth of a worker's changes. The crawler's session in `search_conversion_1` has less, but its row is edited in every epoch, which joins all its searches again.
Now a key is also hot if a change has met 4,096 of its rows in four of sixteen epochs.

| ns an event on the busiest member, for the join and its reader | first quarter | second | third | fourth |
| --- | --- | --- | --- | --- |
| before | 8 | 14 | 19 | 30 |
| after | 7 | 16 | 17 | 14 |

## One `ntile`

It probed each changed row twice, and built two B-trees of its own. With vectors it takes 47 to 51 ns an event, and took 70 to 110. That is a tenth of a core at 2M events a second, so we did not divide the partition by ranges.

## What they cost elsewhere

Two builds shared one core, once each, on four members. The new one also had 3240 without its rule for rankings, and [3242](3242-a-kernels-fuel.md).

| events a CPU-second | before | after |
| --- | --- | --- |
| Courier, 1.5M events | 32,741 | 32,677 |
| Tidewater | 1,319,264 | 1,316,480 |
| the BI mix | 116,473 | 116,335 |

## Open questions

- The whole cost of `search_conversion_1` still grows with the history. Only the searches that the session's last checkout passes need to be joined again.
- A top-N whose senders make its pages still nets them all at once. Behind a ranking or a shortlist it is small.
- Filing singly has not been timed on a long run of four members.
