# 2640: Freshet gives way to the database that it follows

This is the review of 2510, 2560 and 2561. It ran against PostgreSQL 15 and 18, nginx and Chromium. Each figure is from one run on a busy machine.

## What did not hold

| What we tried | Before | Now |
| --- | --- | --- |
| Follow a second table during a `CREATE INDEX CONCURRENTLY` on the first. | PostgreSQL ended the user's statement with `deadlock detected`. | It succeeds. |
| `ALTER TABLE` during a copy whose gateway is frozen, and a lookup by key behind it. | The lookup took 11.8 s, which is when we gave the `ALTER` up. | 0.56 s |
| Drop a key, and build the next one's index at once. | By the code, updates fail until the index is built, if that gets the lock before the guard does. Our one try lost that race. | 4 of 16 updates failed in a 2 s build, which is the usual half second. |
| A problem for which all tables wait, while PostgreSQL is written to. | Nothing limited the slot's log. | At most 96 MiB of 480, with a `max_wal_size` of 64 MB. |
| Restore a cluster. | The original's slot and publication stayed, and nothing said so. | The publication is guarded, and the slot is a problem once it keeps too much. |
| Query a column that has just been added. | NULL until the copy landed. | `copy_incomplete` |
| `synchronous_standby_names = '*'` | Freshet became the synchronous standby, and a commit took 1.2 s. | The same, with a notice. |

## The decisions

**Members of the publication.** `SET TABLE` locks all of them, and waits with a snapshot, for which an index build then waits. Now each table enters or leaves alone.
A short `lock_timeout` would avoid the deadlock too, but PostgreSQL ends an autovacuum only for a statement that has waited one `deadlock_timeout`. At one and a half, that still happens, and the statement that finds a cycle is always ours.

**A broken table that is locked.** Turning off the publication's updates needs no lock on a table. It costs a copy of all tables, so it is done only when the lock is not to be had.
A table now counts as published only while the publication sends everything. Otherwise a copy that began just after the guard's change would have been followed without updates.

**Copies.** The copier can't watch for those that it blocks, since it may be frozen, so every gateway's guard does. Copying in short transactions would hold no lock for long, but the parts would have no common position.
The price is that a table which is locked more often than its copy takes is never copied. The status says so.

**The log.** A slot that waits for a person skips to the end once it is `max_wal_size` behind, unless the user has set a limit of her own. The follower already took a slot that had skipped changes for a reason to copy everything.
Only the follower does this. A guard can't tell such a wait from a takeover during a backlog.

**Added columns.** Refusing the whole table would have stopped lookups that work today, so the query's plan says which columns it reads. We guessed that the planner puts a projection beneath each sort, and it does not.

**Time zones.** 2561 refused a `timestamptz` as a `TIMESTAMP`, and the reverse. The earlier manual allowed both, the session is in UTC, and no two values become one. They are allowed again, with a notice.
The other refusals stay. The text of `money` is no number, and a value that would be rounded loses something.

## What held

- The console and the tutorial's page, behind nginx, with a real source and a view in a second pool under a policy. Both dimmed their rows and said why with a gateway that was killed, frozen or cut off, a frozen pool, a stopped source and a restored cluster. The tutorial's page also did with an expired and a revoked token.
- `/readyz` stays 200 while the state is `degraded`, and `freshet status` succeeds. It did not say which source lags, and now does.
- A fast shutdown of PostgreSQL took 2.1 s, although the coordinator was dead.
- Dropping the last table leaves no slot, publication or connection.

## What stands

- Updates still fail for half a second after a key is dropped, and while no gateway runs. PostgreSQL checks the identity of any table whose updates are published, so closing that needs an event trigger, or a change of the user's table.
- A subscriber sees an added column as NULL until its copy lands, and for the first 2 s without a lag. So does a transaction whose snapshot is from before that copy.
- A `*` matches any standby's name, and a slot is confirmed by the same message that acknowledges commits. We found no way to do one without the other.
- A cluster that is down can't limit its slot. Only `max_slot_wal_keep_size` does.
