# 3702: A TRUNCATE before the copy lost a batch

**Found by.** An independent test of migrations, with the case `truncate_before_copy_loses_batch`.

**How it showed.** A transaction truncated a table and then saved a view of it. A batch that was acknowledged after that read was in neither table.

**Cause.** The tables behind the view were looked up in the transaction's catalog, which no longer had the view that was read.

**Fix.** They are looked up in the stored catalog, to which every view in a resolved plan belongs.

**Cost.** The transaction gets 40001, as it does in the other order.

**Tests.** `truncate_before_copy_loses_batch`, in `crates/serve/tests/it/migrations.rs`.
