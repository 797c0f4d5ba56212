# 3704: A reordered plain view left its readers wrong

**Found by.** An independent test of migrations, with the case `reordered_plain_view_leaves_readers_wrong`.

**How it showed.** A replacement changed only a plain view's `ORDER BY`. Materialized views with `LIMIT` or `array_agg` over it kept the old order.

**Cause.** A replacement with an equal plan only changes the text, and a plan has no order.

**Fix.** For a plain view, the sort keys and their directions are compared too.

**Cost.** Such a replacement now backfills the readers. One that was left wrong earlier stays so until it is replaced.

**Tests.** `reordered_plain_view_leaves_readers_wrong`, in `crates/serve/tests/it/migrations.rs`.
