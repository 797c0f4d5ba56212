# 1542: A conflict told the key of a hidden row

Case: `security.conflict_tells_hidden_key`.

**How it showed.** A reader under a policy began a `REPEATABLE READ` transaction, wrote a row of her own, and looked up 49 keys. Only one lookup failed with 40001: that of a hidden row, which somebody had written meanwhile.

**Cause.** A lookup at a newer epoch than the snapshot fails if others have written one of its keys. That check knew nothing of policies.

**Fix.** Under a policy, the check goes by keys only if the reader sees a row for each of them. Otherwise it goes by the whole table, so a hidden row and an absent one look the same.

**Test.** `conflict_tells_hidden_key`, in the gateway's `postgres.rs`.

**Cost.** Such a lookup is made twice. If it misses a key, it fails with 40001 after any write of others to the table, as a scan does.
