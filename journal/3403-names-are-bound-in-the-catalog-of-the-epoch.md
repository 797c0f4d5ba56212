# 3403: Names are bound in the catalog of the epoch that is read

## Who found it
The promise check's `swapped_schemas`, with seed 70113 on a very busy machine.

## How it showed
A query of `prod.stamp` named an epoch after a swap of schemas, and had the old view's rows. In another run a swap got 503, with an unknown outcome and the hint "Try again".

## Cause
A query was bound, waited, and then read the newest epoch. Only for a token under policies did it check whether that epoch had a newer catalog.

We read two causes of the 503 from the code. The call that learns the newest catalog, before anything is changed, passed on the words "the outcome is unknown". And an error after a single statement had been applied kept its own hint.

## Fix
`Reading::check_binding` has the statement bound again if something that it reads or names has been renamed or redefined, or has got a namesake in another schema. The first 503 now says that no coordinator answers, and the second that the statement was applied.

Our first version went only by what the plan reads. The test then failed, since the optimizer had left a plain view's table out.
A review then found that a transaction with DDL, which can't be bound again, got 40001 for a mere namesake. For such a transaction, and for a commit, only what the plan reads now counts.

## Cost
Such a query is planned twice.

## Test
`deploys::query_that_a_swap_overtakes_reads_old_view` in `crates/freshet/tests`. The same steps gave the old view's rows at f4be3051. The wording of the 503 has none.
