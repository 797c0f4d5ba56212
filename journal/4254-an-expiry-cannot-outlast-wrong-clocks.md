# 4254: An expiry can't outlast a start with wrong clocks

The case `start_with_wrong_clocks_expires_rows` starts all nodes 30 days ahead, and then with right clocks. A row with a week left is gone. The case is expected to fail.

[3657](3657-a-start-with-wrong-clocks-deleted-retained-rows.md) has the proof: that start and one after 30 days of downtime read the same store and hear the same clocks, so they act alike. We went through each way of acting alike that keeps the row.

| Way | What it does after a true downtime |
| --- | --- |
| Leave the leap out, as a retention does. | A retention is an age, but an expiry is a date. A session that ended a month ago would be shown for another week, beside a `now()` that is past its end. |
| Leave it out only for a while. | The same wrong rows for that while, after every restart. It saves the row only if the clocks are mended in time and `now()` then goes back, which it never does. |
| Hide the row and keep it. | It is right, but the row could only return if `now()` went back. |
| Seal nothing until an operator confirms the time. | No cluster with a row that is due would come back by itself after a power cut. |

The first two trade a rare loss for a common wrong answer, and the last for a common hang. A fix needs a time that the nodes' clocks do not give.
