# 3711: A swap with a drop ended subscriptions

**Found by.** An independent test of migrations, with the case `swap_with_drop_ends_subscriptions`.

**How it showed.** `ALTER SCHEMA green SWAP WITH prod; DROP SCHEMA green CASCADE` sent `view_dropped` to the subscribers of `prod`.

**Cause.** A drop was recorded under each former name, even one that another view had taken.

**Fix.** Such a name gets no record.

**Cost.** None.

**Tests.** `resumed_subscribe_follows_namesake_and_swap_with_drop_ends_subscriptions`, in `crates/serve/tests/it/migrations.rs`.
