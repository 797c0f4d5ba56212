# 1885: A lookup's time tells a hidden key

Case: `security.hidden_key_by_time`, which is open.

**How it shows.** Under `lower(owner) = current_user`, `WHERE id IN (1, 2, 3, 4)` and `WHERE salary = 7321` find no visible row. With wide hidden rows that have those values, they took 7 and 3 times as long as for values that no row has.
So a reader can test guesses about any column of the key or of an index.

**Cause.** The key or the index finds rows first, and the policy is applied to what it has found. [1881](1881-a-querys-time-told-a-hidden-value.md) moved only the conditions on the other columns behind the policy.

**Why it stands.** An attempt was built later, and [2040](2040-a-scan-hides-the-key-and-refuses-lookups.md) says how it failed. The simple fix is to use no reader's condition before the policy. That turns her lookups into scans, and breaks the promise that a key or an index makes a query cheap.
To keep both, an index would have to hold only what one reader may see, or each reply would have to wait for a fixed time that exceeds the slowest lookup. The first is a new mechanism, since a policy can be any expression over the reader's claims. The second needs a bound that does not exist.

**Test.** The case compares the least of seven times. As one of [the known issues](../docs/reference/known-issues.md), it is expected to stand, and fails nothing if it does not.
