# 2860: Early epochs, and reads under a leader's lease

## The problem

One connection's `INSERT` took 105 ms. It waited up to 20 ms for a segment, up to 100 ms for a seal, and for a tick of 10 ms at each of two log entries, since every statement first had the leader write an entry to prove that it still led.

## Sealing

- *Rejected: acknowledging into an open epoch.* Epochs would stay 100 ms apart, and nothing that counts them would change. But an `UPDATE` must read the last write, and a subscriber would still wait.
- *Rejected: sealing whenever the workers are idle.* Courier's epoch costs each worker about 7 ms whatever its rows, so a steady trickle would keep all workers fully busy.
- *Chosen: a token bucket that holds one interval.* An epoch is charged the greater of 50 µs a row, four times its latency and 2 ms, but never more than the interval. So it can only shorten epochs, and above 20,000 rows a second or 25 ms an epoch it does nothing.

A gateway writes a segment at once if all its earlier batches have their verdicts, which is group commit. That adds at most one segment for each epoch. Writing at once whenever no segment was in flight would have made 1,000 small objects a second on a fast store.

Epochs can now come 500 a second, and four constants counted time in epochs. The ledger's recent epochs and the age of an orphan now go by time too, and a gateway keeps more epochs.
A staged part of a large batch is still named for an epoch 72,000 ahead, so staging suspends early epochs for ten seconds. Naming objects by time would be cleaner, but changes the collector.

## Reads

The leader has a lease of 150 ms from any moment at which the log ended with its entry, and a successor gives no verdict for 165 ms. A read of the log's end renews it. That replaced the gateways' lease on the catalog, and with it a pause of 50 ms after every DDL.

- A lease that only entries renew would have to last 600 ms, and every takeover would stall producers for that long.
- With 200 ms, the simulator's drill of a killed leader took 805 ms against its limit of 800.

## What failed

- **The log write had been hiding a race.** A client that wrote on one connection and at once read on another used to see its row, because the read took longer than the epoch. Without the write it did not. Pools of connections do just that, so the leader now tells the newest epoch with a statement's write, and a query waits for it until it is a second old.
  Waiting for producers' batches too would make every query wait for an epoch under load.
- One seed of the drill with a leader whose store is slow went to 5.9 s, since its random draws moved. Over 151 seeds the median stayed at 1.5 s, and the 90th percentile went from 2.7 to 2.3 s. The leader needs four slow reads before it complains, so it now also reads while an entry is slow.
