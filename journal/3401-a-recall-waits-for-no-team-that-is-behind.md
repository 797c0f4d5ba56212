# 3401: A recall waits for no team that is behind

## Who found it
The cases `replicas.other_pool_delays_resume` and `records.spinner_stalls_resuming_of_moved_view`. A review of the causes found the growth of `Recall::queues`.

## How it showed
A subscriber who resumed across a move or a merge got no rows for 6 to 12 s, if some unrelated team was behind.

## Cause
The recall found the move by halving its range, asked all teams each time, and each time waited 2 s for the one that could not answer.

## Fix
Each team's range is halved by itself. Teams that have not come that far are asked last, and only once if they are silent. The queues of a closed team are let go.

## Cost
If only a silent team could have the changes, the snapshot comes after 5 s.

## Tests
The two cases, whose deltas now come after 0.1 s.
