# 4108: What a sink of events still nets, and what a dead pool costs

## An error that may bear on all rows
No screen shows a view in error. The sink sends what is certain, names the epochs, and waits, which is what it promises. The same holds where it can't tell that the netted events were a failed row's own: a backlog has a group's net change, and not the rows that made it.
Both are now in the reference, and no longer among the known issues. `sink_errors::a_sink_names_and_awaits_an_error_that_may_bear_on_all_rows` tests the first.

That test found one silent gap. A scalar subquery that fails gives NULL, which kept every row out of its view. The backlog then had no change, so the sink named nothing, although a sound row had come and gone. It now names every error that puts all rows in doubt. It waits only if the backlog has changes that it nets.

## A webhook after a whole disk has gone back
No fix is possible. Take two runs that are equal up to the copy. In one the power fails then. In the other the cluster goes on, and is put back later. At the next start all disks and clocks are the same in both, and a receiver answers 2xx in both.
So a sink that waits in the second also waits after every power cut, where it has promised to go on. Only the receiver knows more, and Standard Webhooks have no way to ask it. The case is `webhook_keeps_events_of_lost_epochs`.

## An epoch that was shown, and can't be computed again
The case is `unrepeatable_epoch_is_netted`. The epoch's changes were only in the memory of a worker that is gone, and the one that is left can't make them. To be sure of them, a screen would have to wait for their checkpoint, and a sink has promised to delay no screen.
A new leader has the same trouble with an epoch that takes many seconds, since it can't tell that from one that never ends.

## A view that is stopped in its sink's pool alone
The case is `smaller_pool_stops_sinks_view_alone`. A fix is possible, and none was built. To stop the view in the other pool as well would not do, since that may be ahead already.
Each pool that serves the view would have to keep a copy of the backlog, and its forks too. A hop can begin at any epoch that two copies have, so the reader needs little more. But every such pool would then keep the log until `max_backlog` when it dies, which makes the next fault more common.

## A dead pool's epochs stay in memory
A fix is possible, and none was built. A pool with a backlog must replay every epoch since its own checkpoint, because the input of its keyed tables is nowhere else. The ledger has those epochs in memory, and dispatch, admission, stops, collection, backups and new gateways all read them from there.
A page of the log keeps too little of an epoch to run it. Either pages must keep whole epochs and be read back, or such a pool must begin from two checkpoints at once: its own for the backlogs and their views' last rows, and the default team's for the tables. `max_backlog` bounds the growth. The case is `dead_pools_epochs_stay_in_memory`.
