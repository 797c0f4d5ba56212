# 0091: A hand-written fold checks the benchmark, and DataFusion checks the fold

**Problem.** A run with a wrong row has no score, so every run must be checked, by code that the engine does not share.
The full run is 1.8 billion events, about 90 GB as Arrow.

**Options.**
- *A batch SQL engine* takes any mix and needs no thought per query. It needs the events in memory, and reads them once
  for each view. It is also the heaviest thing that we could depend on: adding it took the binary's build from 31 s to
  8 minutes (on a shared machine, far busier the second time), and nothing else in Freshet uses it.
- *A fold by hand* regenerates the events from their sequence numbers and reads each once, in parallel. Keyed tables and
  "newest row" views keep only the winning sequence number of each key, so memory follows the keys and not the events.
  It knows only Tidewater, and may be wrong in the same way as its author.

**Decision.** Both. The fold checks the standard views in every build. DataFusion is behind the `batch-engine` feature,
for the BI mix and Nexmark, and a test requires that it and the fold agree, with a hot key and with gaps in the input.
The generator was compared with the workload's Python original on 600,000 events, and no row differed.

**Price.** A default build says `NOT CHECKED` for the other mixes. The batch engine checks only a sample of the BI views in a long
run, and says how many. And only the *last* epoch is checked: a result that is wrong for a while and then heals passes.
That is why `freshet check` exists. Its tables are small enough to recompute at every epoch, and it can run alongside.

## Why `check` needs no clocks
An acknowledgement names its batch's epoch, and a repeat of a producer's newest batch names the same one. So a producer
that has one batch out at a time learns the epoch of each, through any fault, and the histories of all producers
determine every view at every epoch. Nothing has to be searched for, as in a linearizability check. One thing stays
open, the order of two producers within an epoch, so each key is written by one producer only.
