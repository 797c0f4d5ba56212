# 1410: A name that nobody spelled halved a script

**How it showed.** A script renamed the table `x`, which has a watermark, and waited for a pool. Another request created a table `x_late` meanwhile. The script then failed, and `x` could not get its name back. Its reply said so, and no row was lost.
So it was if the script renamed `x_late` and the other request created `x`, and if it renamed `u_b_idx` and the other ran `CREATE INDEX ON u (b)`.

**Cause.** [1407](1407-a-view-of-late-rows-halved-a-script.md) compares the names that the two requests spell or read. A `CREATE` can also take a name that it only implies.

**Fix.** The script's undo is tried on the catalog that the `CREATE` would leave. If that is what makes it fail, the `CREATE` waits for the script. All three scripts were then undone, with real processes.

**Test.** `implied_name_halves_script_no_more_since_its_taker_waits_for_the_script`, in `gateway/src/sql/takeover.rs`.

**Cost.** A `CREATE` beside a script copies the catalog once or twice more.
