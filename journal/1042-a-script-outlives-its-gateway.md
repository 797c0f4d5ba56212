# 1042: A script outlives its gateway

**How it showed.** `CREATE TABLE new ..; INSERT ..; DROP TABLE old` left both tables if its gateway was killed during the inserts (`dead_gateway_halves_script`). So did a script whose statement got a 503.

**Cause.** Only the gateway's memory knew that more changes were to come, and how to [undo](0760-an-undo-lost-moved-rows.md) the earlier ones.

**Fix.** The first change also puts the script into the catalog, with its undo and a random *runner*, and the last change takes it out. The runner sends the coordinator heartbeats.
When its connection has been closed for 1.5 s, or it has been silent for 10 s, any gateway puts in a runner of its own.

That guess may be wrong, so the old runner is fenced. Its changes of the catalog check the runner, and its writes are numbered batches of one producer, whose numbers the new runner moves on.
The last number also tells which statements have written. The new runner undoes the DDL by the usual rules. If that would delete values, it runs the rest of the script, with the script's settings.

Other DDL waits for the script, since it may be the same request sent again, whose tables a late undo would drop. `DROP` does not wait, as it may be the only way to end a backfill.

We rejected always running the rest, which can take minutes and surprises a client that got no answer, and always undoing, which loses rows that the script has moved. Holding back all writes until the last change would not work either, since later statements read them.

**Tests.** `dead_gateway_halves_script` and `a_dead_gateways_script_that_has_moved_rows_is_run_to_its_end`, in the gateway's `writes.rs`.

**Cost.** A script of several changes takes two more log entries, and holds up other DDL while it runs. Its text is stored with each version of the catalog meanwhile. A gateway that stalls for 10 s answers such a script with 503.
The catalog and the gateways' requests have changed.
