# 1881: A query's time told a hidden value

Case: `security.hidden_value_by_time`.

**How it showed.** Under `lower(owner) = current_user`, the query `WHERE id IN (..) AND salary > 7000` found no visible row. Yet it took several times as long if the hidden rows' salary was above the bound, so a reader could search for it by halves.

**Cause.** Every comparison of a column with a constant became part of the lookup. Only the rows that passed were sent to the gateway, decoded and given to the rest of the policy.

**Fix.** Only the policy's own comparisons, and the reader's on the columns of the key or an index, now come before the rest of the policy. Her others follow it directly, before any row is held, in `SELECT`s and live queries alike.
If a policy is only comparisons, they are tested first, and a hidden row gets no further.

**Test.** The case's name, in `live/src/query.rs`.

**Cost.** Under a policy that is more than comparisons joined by `AND`, the policy runs on more rows. A live query without a usable index runs it on every change of its relation, and not only on those that its conditions select.
Under any policy, a `SELECT` that is run whole fetches all visible rows that the key or the index finds. Neither was measured.

**What is left.** A lookup by a key or an index still takes longer if it finds hidden rows. That bug is open, and [1885](1885-a-lookups-time-tells-a-hidden-key.md) describes it.
