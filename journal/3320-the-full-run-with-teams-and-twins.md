# 3320: The full run with teams and twins

## The question
Do 300 one-core workers keep Courier's 1,200 views fresh at 2M events a second for 40,000 subscribers? If not, which rate holds for ten minutes, and what limits it?

One machine can't say. It has cores for 24 workers, which carry 300,000 events a second at 58 µs each ([3170](3170-twenty-four-workers-on-idle-cores.md)). At that cost 2M would keep 116 cores busy.
But the cost grows with the state and with the number of members, every stage waits for its slowest member, and one machine has neither a network nor a store that is far away.

## The size of the cluster
The 24 workers wrote 450 to 700 bytes an event, and held 700 to 950. Ten minutes at 2M a second would then write at least 540 GB, and hold at least 840 GB.
So the store gets 20 machines with 32 GiB of disk each, and each worker 4 GiB of memory. Both are just enough for 2M, and have room at half of that.
