# 5222: Later epochs follow a divided one

## The problem
Once an epoch was known to need a second step, all later ones stood still until it had finished ([2800](2800-bounded-steps.md)). On 300 cores, a team in such epochs spent 44% of its time waiting inside them.

A second stop came from checkpoints. The members paused between two steps if one had been ordered and the last was 3 s old. In a team that is 3 s behind that is always so, however short the epoch.

## The design
The shallowest stage with work left goes first. So a stage that the last part has passed with nothing remaining gets no more work from that epoch. `step::Cleared` is that set of stages, and it only grows.
A later epoch may run any stage in it. One type serves the worker's pipeline, the engine's assertion of the order of calls, and the random schedules of the engine's tests. No operator changed.

A hot replay in stage 5 now lets later epochs run stages 0 to 4, and they follow its last round through the rest. That is what an undivided epoch allows too.
While memory is short, a divided epoch still runs alone, since the steps are then there to save memory.

A pause for a checkpoint now needs 3 s of *this* epoch. Earlier epochs are saved at their ends, without a pause.

## What it gains
Little that we could measure. 24 workers on a quiet machine were flooded with `--forever` events, with an eighth of the usual fuel. Each figure is one run, and the answers were not checked.

| | Later steps, over all workers | Events a second |
| --- | --- | --- |
| The usual fuel | 0 | 432,000 to 489,000 |
| An eighth, and a divided epoch runs alone | 1,466 | 350,000 |
| An eighth, and later epochs follow | 1,269 | 360,000 |

So dividing costs a fifth even with the overlap. The rest probably is that each round passes all barriers, and that deeper operators store their records and read them again. We did not measure the change to pauses.

## Is `--forever` divided?
Not at these sizes. Two workers ran the pings' views at 64,000 events a second for 400 s, which is past the first expiries and more for each worker than at the target. With epochs of 500 ms, none took a second step.
Nor did any in the floods of 24 workers, which were young. We left the fuel as it is. One hot key's facts grow with the whole rate, so the full size may still divide.

## Not built
- A round could begin at the stage that has work left, and save the barriers before it.
- The parts of a large input still run one after another, and each is read only when the last has finished.
- A pause within a long epoch still lasts until its checkpoint is in the log. That takes at most a fifth of such an epoch's time, unless memory is short.
