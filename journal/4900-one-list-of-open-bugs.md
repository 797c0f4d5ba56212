# 4900: One list of open bugs, and promises without conditions

**The problem.** The open bugs were on two pages. And several guides gave a miss as a condition of their promise, so those misses were on neither.

**The decision.** [The README](../docs/reference/known-issues.md) has every open bug, and each line names its test or says that it has none. The same 32 cases were open before and after the move.
A line went to [the limits](../docs/reference/limits.md#costs-that-grow) only if no promise covers it. Lateness for lack of capacity stayed, since P36 and P37 cover it.

**The misses that only a guide had.** The manual states each promise, and these are known issues. None was mended or run here.

| Promise | The miss |
| --- | --- |
| P6, P14, P74 | A lower epoch on a restored cluster, after 100 days. |
| P17, P25 | Large live queries are ended for their joint memory. |
| P18 | A snapshot for a JWT after a restart of all nodes, and for a live query over `now()` after a rest. |
| P37 | A recovery onto an empty disk or from an object store, and a link that fails now and then. |
| P45, P46 | A join that makes workers change teams, and a shrunken pool whose workers serve all teams. |
| P58 | The three or twelve recoveries before a view that kills its worker is stopped. |
| P76, P110 | A clone with a coordinator competes for replication slots. |
| P77 | A released gateway that is left running answers with old rows. |
| P82 | A confined writer learns from 23505 that a hidden row has her key. |

A token that may only write also learns that a key is taken. No policy hides that row from it, so that stays in the manual ([4258](4258-known-issues-that-are-limits.md)).
