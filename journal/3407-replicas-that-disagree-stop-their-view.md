# 3407: Replicas that disagree stop their view

## Who found it
A review of the causes of the known bugs, from the code.

## How it showed
A gateway that found a difference added a line to its own `problems`, and went on appending the changes of both replicas. No subscriber, sink or other gateway learned of it. Its advice, to create the view again, changed nothing for a view in one pool.

## Fix
The feed ends the ring at once, with the code `replicas_disagree`. The gateway refuses the view, and tells the leader until the status shows that every team has stopped it. From there it is a stop like any other, which is in the log and which `RESUME` ends.
A keyed table is stopped in the same way.

## Cost
A false alarm now stops a sound view, so [3400](3400-a-ring-knows-which-epochs-a-fork-has-skipped.md) had to come first. Views without subscribers are still not compared.

## Test
`pools::a_difference_between_two_pools_stops_the_view_until_it_is_resumed` falsifies a batch in the store after one of two pools has read it.
