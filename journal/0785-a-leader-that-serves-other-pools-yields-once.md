# 0785: A leader that serves other pools yields once

**How it showed.** While the default pool was silent, a view in two pools stood still for 2.3 s of every 8 (`silent_worker_stalls_other_pools`).

**Cause.** A leader that hears too few of the default pool stops writing, so that a standby can try. It did that again every 8 s, whatever had come of it.

**Fix.** A leader that hears a gateway and all members of another pool with views yields only once in five minutes of an outage. It counts its predecessor's attempt too, if that reached no more workers.

**Test.** `silent_worker_stalls_other_pools`, in `coordinator/src/leader/cut_off.rs`.

**Cost.** A standby that starts during such an outage may wait five minutes for its turn. The first yield still takes up to 2.3 s, since a leader that is cut off can't know whether there is a standby.
