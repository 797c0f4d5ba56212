# 3515: Only a gateway's own reply settles a batch

## Found by
The cases `libraries.proxy_500_loses_next_batch` and `libraries.cut_reply_crashes_python_producer`. After a proxy's 500, the next batch was acknowledged as a duplicate. A reply that was cut in its headers raised a JSON error.

## Cause
The clients went by a reply's status, whoever had sent it.

## Fix
All three follow one rule. They send again after 408, 429, a 5xx, or a reply that is cut or is no acknowledgement. A `seq` is free only after a gateway's own 400, 404, 409, 413 or 415. A gateway's own 500 is not repeated for ever, since it is a bug.

After any other refusal they send an empty batch without a format under the same `seq`, which a gateway answers as a duplicate or refuses. Staying in doubt was not enough, since a proxy's 413 would then end a producer for good. The proxy may yet pass the refused batch on, so the next one has an id, as in [3517](3517-a-batch-may-have-an-id.md).

## Cost
One more request after a proxy's refusal.

## Test
It is tested by `producers::proxy_500_loses_next_batch`, which has one table of replies for all clients.
