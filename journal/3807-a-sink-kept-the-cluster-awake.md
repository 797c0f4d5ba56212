# 3807: A sink kept the cluster awake

This was a known issue without a case. The holder of a sink's lease renewed it twice a second through the log, and the other gateways asked for it once a second, which also takes an entry.

Both now stop once the log says that the sink has sent an epoch from which on all have been free to rest. A holder that dies with anything unsent is therefore still replaced. One that dies during a rest is replaced 4 s after its end.
`sent_epoch` then shows the epoch of the rest.

The first try also waited for the leader to announce a rest. That never came, since the renewals and the questions themselves kept it busy.

A sink that is paused, or can't reach its destination, still keeps the cluster awake.

The test is `resting::a_cluster_with_sinks_rests_and_they_send_what_comes_next`.
