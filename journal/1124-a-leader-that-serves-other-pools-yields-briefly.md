# 1124: A leader that serves other pools yields briefly

**How it showed.** When the default pool fell silent, the other pools waited once for over 2 s. This was left over from 0785 (`silent_worker_stalls_other_pools`).

**Cause.** A leader that yields kept silent for 2.2 s, because a standby waited out its usual 1.1 s even after it had read that the leader yields.

**Fix.** A standby takes over as soon as the last entry says so. A leader that serves other pools keeps silent for 0.4 s and the time of four entries. In case a standby was too slow for that, it yields again after 8 s, 32 s and 128 s, and then every five minutes.

**Test.** `silent_worker_stalls_other_pools`, in `coordinator/src/leader/cut_off.rs`. It now measures each silence, where it counted them.

**Cost.** Without a standby there are three short waits in the first minute of an outage, in place of one long one. The ledger has a new field.
