# 3455: A sink switched to a new view one epoch late

The case `sink_misses_first_epoch_of_new_view` found it. After a `DROP` and a `CREATE` in one request, queries had the new view at the reply's epoch, and the sink's files still summed to the old one.

A backlog switched only when a circuit began, which is in the epoch after a view's birth. It now switches at the end of that very epoch. No later epoch has begun by then, since the next one changes the circuit.
If the former view still runs under another name, that epoch's changes in the backlog are the former view's, and are not taken back from the difference.

The test is `sink_gaps::sink_misses_first_epoch_of_new_view`, with drops, renames, another placement and a write in the same request.
