# 3708: A resumed SUBSCRIBE followed a namesake

**Found by.** An independent test of migrations, with the case `resumed_subscribe_follows_namesake`.

**How it showed.** After `dev.board` was dropped, `SUBSCRIBE board WITH (after = ..)` got the deltas of `public.board`.

**Cause.** The name was resolved by the newest catalog alone.

**Fix.** A view of an earlier schema on the path that was dropped after the epoch ends the subscription. If one was renamed, the statement fails with 42P09, since the catalog does not say when. A rename of the whole schema leaves no record, and is still not noticed. Live queries were not changed.

**Cost.** Such a subscriber must write the schema.

**Tests.** `resumed_subscribe_follows_namesake_and_swap_with_drop_ends_subscriptions`, in `crates/serve/tests/it/migrations.rs`.
