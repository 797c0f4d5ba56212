# 1241: A script that timed out lost the rows that it moved

**How it showed.** `CREATE TABLE new ..; INSERT INTO new SELECT * FROM old; SET statement_timeout = 60; DELETE FROM old; DROP TABLE old` left `old` empty and `new` dropped (`timed_out_script_loses_moved_rows`).

**Cause.** The `DELETE` was cancelled after its batch had been sent. [The undo](0760-an-undo-lost-moved-rows.md) went by the writes that had been acknowledged, took the rows in `new` for mere copies, and dropped them. Then the batch applied.

**Fix.** A script with a write in doubt is left to [a takeover](1042-a-script-outlives-its-gateway.md). That shuts out the batch or learns that it has applied, before it decides between undoing and finishing.

**Test.** `timed_out_script_loses_moved_rows`, in the gateway's `writes.rs`.

**Cost.** Such a script ends about a second after its 503.
