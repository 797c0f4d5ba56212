# 3405: A new cluster numbers its epochs from the clock

## Who found it
The case `admitted.resume_on_new_cluster_keeps_old_rows`.

## How it showed
A cluster was wiped and made again at its address. The Python client resumed by itself, got deltas, and kept a row of the old cluster.

## Cause
Every cluster's public epochs began at 1, and a cursor is nothing but an epoch.

## Fix
The first leader leaves the same kind of gap as one that restarts, counted in microseconds from 2025. An older cluster's epochs lie in that gap, and so get a snapshot. A younger cluster's are far ahead, and one that is over ten million ahead now gets a snapshot on any cluster, where it used to wait unless the cluster had been restored.

We did not put the cluster's id into the cursor, since programs that send only `after` must be right too.

## Cost
Epochs have 14 or 15 digits from the start. Two clusters that run side by side, and that were started within 10 s of each other, are told apart in only one direction. In the other the subscriber waits until the numbers meet, and is then believed.

## Test
`reads::resume_on_new_cluster_keeps_old_rows` in `crates/serve/tests`.
