# 2322: A review of 2000 to 2002, and of 2240

A reviewer who had not written these fixes tried to break them with real processes, by scripts that are not in the repository. The machine was busy, so the times are rough.

| What | How it was tried | Result |
| --- | --- | --- |
| Deep plans | Twelve chains of 320 to 1,500 aggregates, joins, windows, limits, unions or projections, as a `SELECT` and as a view on two workers, which were then restarted | Nine gave the right answer, and one was refused as too large. Two hung the planner, for the reason in [2320](2320-a-repeated-column-hung-the-planner.md), and are right since that fix. No stack overflowed. |
| Stages beyond 255 | Ten views on top of each other with 950 aggregates in all, over 5,000 rows, with a live query on top. They were backfilled on three workers. Then a worker was killed, one was added, and all nodes were restarted. | The rows were right each time. A chain of views with more than 1,024 stages failed with `statement_too_complex`, and other views went on. |
| Other views beside them | A write to another table, and a read of its view | That took about 0.45 s beside 950 stages, and 0.1 s without them. Each epoch passes through all stages of its pool, so this is a cost of the higher limit. |
| A gateway's memory | Two of the chains, with `--memory 256MiB` | They were refused, and the gateway stayed under 140 MiB. |
| Live queries | By reading | They are planned only once, so they keep the depth of 200. |
| Lists, `USING`, NULL beside an error, and lateral subqueries | 3,060 statements, here before and after the change, and in PostgreSQL 15 | One kind of answer had become wrong, which [2321](2321-a-parameter-before-a-list-took-two-types.md) fixes. Two statements that gave NULL had begun to fail, which [2202](2202-a-null-failed-beside-a-constant.md) fixes. A list that begins with a subquery, as in `a IN ((SELECT 1), 2)`, is a syntax error, as it was before. |
| A tombstone in another unit | Two keys that are the same instant, if one is read as milliseconds and the other as microseconds | The tombstone of one did not delete the other's row. |
| Needless errors | 200 inserts, deletes and tombstones, in one batch and one by one | There were none if the keys could be read. Otherwise there were none in one batch, and at most five one by one, which is the cost that [2240](2240-debeziums-tombstones-were-skipped.md) states. |
