# 1240: A new leader kept a script from being undone

**How it showed.** The leader died during `CREATE TABLE new ..; INSERT ..; DROP TABLE old`, and both tables were left (`dead_leader_halves_script`).
In the scenario `migrations`, so did a script that failed by itself just after a change of leader.

**Cause.** [An undo](0760-an-undo-lost-moved-rows.md) is left out if another client has written to what it would drop. Only the leader's memory knew who had written, so a new leader had to answer "maybe".
An undo that got no lock or no answer was taken for one that must be left out, too. And after a 503 the script stayed in the catalog for 10 s, until [its runner](1042-a-script-outlives-its-gateway.md) counted as gone.

**Fix.** The log records each table's last writer, and the last write of anybody else. An undo that meets a passing failure leaves the script in the catalog, and the reply is 503. A gateway takes such a script of its own over at once.

Reading the code showed four more bugs.

- Only a lock kept other clients from writing between the undo's check and its `DROP`. A lock ends with its leader, or when its gateway pauses for 2 s, so acknowledged rows could be dropped.
  The coordinator now refuses the undo if one of its tables has been written since the check, and the undo starts again.
- If another client dropped a table that the script had renamed or widened, the whole undo failed. It now passes over that table.
- A script that failed because its token had ended could not be undone with that token.
- `RESUME` and `ALTER POOL` waited for a script that might be waiting for them.

**Tests.** `dead_leader_halves_script_no_more_since_the_next_leader_knows_who_wrote_a_table` and `an_undo_drops_no_table_that_was_written_after_its_lock_had_ended` in the coordinator, and
`a_drop_beside_a_script_does_not_keep_the_rest_from_being_undone` in the gateway.

**Cost.** A log entry grows by about 20 bytes for each table that it writes. The entries, the ledger and the request for a change of the catalog have changed.
