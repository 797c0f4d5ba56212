# 2042: Long names of tokens shared rows

Case: `security.long_token_names_share_rows`, which [1916](1916-a-review-of-1725-1726-and-1912.md) had noted.

**How it showed.** A column `owner` had the type `name`, and the policy was `owner = current_user`. Three tokens whose names shared 63 bytes all read the row of one of them.

**Cause.** A token's name may have 64 bytes, and a `name` keeps 63.

**Fix.** A token is refused if its first 63 bytes are those of another, as a role is in PostgreSQL.

**Test.** The case's name, in the gateway's `hidden_rows.rs`.

**Cost.** Two such tokens can no longer exist together. A name of 64 bytes is still allowed.
A pair that was made before this fix is not detected, so revoke one of the two.
