# 5081: A webhook's event names the one before it

The case `webhook_keeps_events_of_lost_epochs` showed a receiver that kept a row of lost epochs after a disk had gone back. [4108](4108-what-a-sink-of-events-still-nets.md) shows that no node can notice that. The receiver can, so each event now has `previous_id`.

| Option | Why it was not taken |
| --- | --- |
| A header. | Standard Webhooks sign only the id, the time and the body. |
| A count of the events. | After a disk has gone back, new events get used numbers, and pass for repeats. |
| Work it out from the position. | A position mostly lies at the end of an epoch, and the backlog before it has been deleted. |
| Two more marks in the lease's renewal. | |

The marks change in the same batch as the position, so a gateway that goes on from there sends the same bodies again. No stored type changes.

A run of an earlier release has a position and no such marks. `null` would be a false break at every upgrade, so its first event has no `previous_id`. A disk that goes back to before that event goes unnoticed.

`webhook_sees_false_break` kills each gateway and then all nodes while events are being sent. In one run the receiver had 1,120 requests for 901 events, every repeat had the same body, and the only break was that of `RESUME FROM NOW`.
