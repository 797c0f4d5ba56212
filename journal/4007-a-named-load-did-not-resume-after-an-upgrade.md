# 4007: A named load did not resume after an upgrade

**Found by** the case `handovers.named_load_does_not_resume_after_upgrade`.

**How it showed.** A load into `prod.t` that format 3 had begun was refused as being of another table, and could never be finished.

**Cause.** The producers of a load are named after the OID of its table. Format 3 looked that up by the bare name, and so found none outside `public`, and several for a table with namesakes.

**Fix.** If the name is taken, the command also looks under the names that format 3 would have stored. For a table in `public` it then goes on. For any other, nothing that is stored says which table the load had. Going on unasked would report a second table as loaded and leave it empty. So the command says what it has found, and goes on with `--same-table`.

**Test.** `commands::named_load_does_not_resume_after_upgrade` uses the names that f4be3051 was seen to send. The case now follows the hint, and also checks that another table is refused.
