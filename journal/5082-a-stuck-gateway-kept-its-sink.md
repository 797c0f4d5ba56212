# 5082: A stuck gateway kept its sink

## The lease
A holder renewed its lease for as long as the leader answered. One that could not reach the workers (`cut_off_gateway_keeps_sink`) or lacked a secret (`gateway_without_secret_keeps_sink`) kept the sink from a sound gateway for good.

| Option | Why it was not taken |
| --- | --- |
| The holder gives the lease up, and waits before it asks again. | A lone gateway would stop retrying, and nobody would log the lag or the problem meanwhile. |
| Another gateway checks the destination first. | A check is written for a new sink, and a webhook's says nothing of its `POST`. |
| The holder marks its renewals as stuck, and goes on. | |

Any gateway that has not itself been stuck for 30 s may then take over. So a destination that is down for all changes hands every so often, and the new holder repeats the old problem until it knows better.
Only failures and silence count. A slow commit does not, since each change of hands would begin it again. Nor does the time of a survey, which waits 5 s for each view whose fork does not answer.

## The lag
It came from the last survey, and from the team's faster twin (`stalled_sink_reports_no_lag`). It now takes twin A's, and counts from the workers' last answer unless the cluster has been quiet.

## Sources
We expected any gateway without the store to keep PostgreSQL's slot. With a transaction of 1.6 MB the old build let go by itself, and the case took 26 s. With 19 MB, which is stored in parts, it kept the slot for all 90 s (`storeless_gateway_keeps_slot`).
It now ends its session unless the leader lacks the store too. By reading, Kafka's readers need nothing, since they take over whenever the batches' number stops growing.

## Kafka's group
librdkafka looks for the coordinator of a group that it never joins, and passes a refusal on to `poll` (`kafka_sink_needs_right_to_group`). The sink now ignores that one error. The case has a relay that refuses as Kafka's protocol describes, and no real broker with ACLs was tried.
