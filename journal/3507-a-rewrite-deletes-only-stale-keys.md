# 3507: A rewrite deletes only stale keys

## Found by
The case `admitted.rewrite_deletes_live_keys`. Consumers got 50 deletes although no row had left the view.

## Cause
A rewrite deleted every key of the topic before its snapshot, also those of other producers.

## Fix
It commits the snapshot, and then deletes the keys whose last record has the `freshet-id` of an earlier run. Runs that other sinks' receipts name are spared. The receipt says that this is still owed, so it survives a crash, and the snapshot's epoch counts as sent only afterwards. That order lost rows, and [3532](3532-a-rewrite-deleted-respelled-keys.md) has replaced it.

## Cost
The topic is read twice. A partition is read once more for each 32 MiB of old keys, since a key can be judged only at its partition's end.

## Test
It is tested by `sink_destinations::rewrite_deletes_live_keys` and `the_stale_keys_are_the_same_in_any_amount_of_memory`.
