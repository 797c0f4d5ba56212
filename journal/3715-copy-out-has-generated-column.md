# 3715: COPY TO had the generated columns

**Found by.** An independent test of the clients and connectors, with the case `copy_out_has_generated_column`.

**How it showed.** The output of `COPY t TO STDOUT` could not be loaded by `COPY t FROM STDIN`.

**Cause.** It was parsed as `SELECT *`.

**Fix.** Both directions take their columns from one function.

**Cost.** None.

**Tests.** `copy_out_has_generated_column`, in `crates/serve/tests/it/migrations.rs`.
