# 3517: A batch may have an id

## Found by
The case `libraries.forked_producer_loses_batches`. Of 100 acknowledged batches, about 28 were stored.

## Cause
Forked processes shared a random name and a `seq`, and took each other's duplicates for their own.

## Fix
Python picks a new name after a fork. That misses a process which is restored twice from a snapshot, so a producer without a name also gives each batch a random id. The log keeps the newest id as a mark, and a gateway answers `seq_taken` to a duplicate with another. The producer then picks a new name.

Two other ways lost. A client can't treat a duplicate on its first attempt as an error, because proxies and browsers repeat requests. And a gateway can't compare the rows of every repeated `seq`: the manual lets a restarted program resend batches by number alone, perhaps with new timestamps, and the log keeps only each producer's newest batch.

## Cost
Each such producer takes a second entry in the ledger, which is not charged to its token, so a token's names may take about twice their 32 MiB. Two programs that give their producers one name are still both acknowledged.

## Test
It is tested by `producers::forked_producer_loses_batches`.
