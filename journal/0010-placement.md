# 0010: Straws choose, D'Hondt quotas balance

**Problem.** 4,096 vnodes go to as many as 1,000 workers. The busiest worker sets the pace of every epoch, so counts
must be even. And one join or leave may move vnodes only to or from that worker. Plain straw2 keeps the second promise
but not the first: with four vnodes each on average, some workers draw none and some three times their share.

**Decision.** Weights give quotas. Holders keep their longest straws up to their quota, and each free vnode goes to the
longest straw that has room. That leaves two questions: how shares are rounded, and who wins a tie.

## Rounding
The obvious way is to round each share down and give the rest to the largest remainders. With unequal weights that can
raise one bystander's quota and lower another's when a third joins. We compared it with D'Hondt's method in a script,
on quotas alone: 300 random clusters of each size, of workers with 1, 2, 4 or 8 threads, and one join in each.

| workers | method | joins that moved a vnode between bystanders | worst load over fair share | most above the share, rounded up |
| --- | --- | --- | --- | --- |
| 8 | largest remainder | 0 | 1.009 | 0 |
| 8 | D'Hondt | 0 | 1.002 | 2 |
| 300 | largest remainder | **21** | 1.178 | 0 |
| 300 | D'Hondt | 0 | 1.072 | 2 |
| 1,000 | largest remainder | 0 | 1.327 | 0 |
| 1,000 | D'Hondt | 0 | 1.172 | 1 |

D'Hondt can't move a bystander's vnode, and it minimises the worst load. It also needs no memory of earlier weights.
The price is the last column: among unequal workers a heavy one's quota may be a little over its share. Among equal
ones the two methods agree.

## Ties
Among equal workers every leftover place is a tie. Breaking ties by name would send the vnodes of *any* leaver to the
same few workers, who would then be the heirs of the whole cluster. So tied places stay open: current holders fill them
first, and straws decide the rest. Heirs are still uneven, since only a worker that is one vnode short can inherit:
0 to 57 vnodes each among 300 workers, and 0 to 14 among 1,000.

## Cost
Three runs each, on a shared machine, with equal weights.

| workers | from nothing | one join | one leave | all heirs | moved by a join / leave |
| --- | --- | --- | --- | --- | --- |
| 8 | 0.6-0.7 ms | 0.4-0.5 ms | 0.4-0.5 ms | 1.4-1.5 ms | 455 / 512 |
| 300 | 15-16 ms | 0.5 ms | 0.5 ms | 29 ms | 13 / 14 |
| 1,000 | 43-44 ms | 0.7-0.9 ms | 0.7-0.8 ms | 196 ms | 4 / 4 |

`heirs` runs the real placement once for each worker, so it can't disagree with it. It served warm copies, and went
with them ([0003](0003-recovery.md)); it is in 419cabb.

## A wrong guess
Skew swaps first chose the trade that left the busier of the two workers least busy. With two hot vnodes left on a
worker, that is a tie between an idle partner and one that has just been given a hot vnode, and a test caught it picking
the latter. Ties now go to the idler partner.

## Skew swaps were not kept
They were written (last in `ba66bba`) and never used. Operators shrink and spread hot keys before they reach a vnode, and with
300 workers the busiest were those that relay, not those with heavy vnodes. So `skew` never appears as a cause.
