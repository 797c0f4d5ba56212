# 0222: Runaways in the simulator

**Problem.** Stops and resumes change which input an epoch has in a replay. The process tests try a handful of orders of events,
and none with pools, backups or a second fault.

`freshet-sim --runaways` adds views that spin, hang beyond interruption, or get their process killed. It also adds a keyed table
that is sent poison. Some of that stops the table once, and some stops it again while it catches up.

The usual judge can't be used for that table, because it learns an epoch's input from the engines, and a held batch may never reach one
in its own epoch. So the table has a single client, which sends one batch at a time and always knows what the table must hold.

The first 800 seeds stopped 670 views, and found a table stopped 7,902 times. Stopped tables were right in all of them. Two seeds failed,
both in the handling of a pool that falls too far behind, because runaways make long stalls common:

- Such a pool begins again from the default pool's checkpoint, with its views stopped. A view that had been dropped since that
  checkpoint was not on the list, so the pool served it as empty. That was a wrong answer.
- A pool's lag was measured in sealed time. When a leader took over whose clock was hours ahead, a pool that was seconds behind had
  all its views stopped. An epoch now counts for at most 5 s of lag.

## The real engine

The model proves the protocol, and `dataflow::local` the engine, but nothing with a seed ran the two together. `freshet-sim --sql` gives
the simulated workers the real `Dataflow`, and one client makes four views, writes and reads. In 540 seeds it checked 15,151 answers and
found nothing. A seed takes about a quarter of a second. It does not replay exactly, because the engine reports real time to the
leader. Its state is small, so nothing goes to disk.
