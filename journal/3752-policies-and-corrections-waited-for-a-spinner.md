# 3752: A policy or a correction waited for a replacement that spun

**Found by.** A review of the journal, which tried both once behind such a replacement.

**How it showed.** Neither got an answer. So a view's rows could not be protected, nor its query mended, until `max_lag`.

**Cause.** Any request that named a view which a pending request changed had to wait for the swap.

**Fix.** A request that changes only policies, row security or rights is applied at once, if the swap still succeeds after it. The swap passes the policies on.

A request that gives another query to a pending view gives the pending request up, if that view keeps a fork behind or is read by one that does. A request that only builds the view again does not, and neither does the same query, since two sound deployments would then cancel each other.

**Cost.** The corrected request fails with `replacement_failed`, even if its view was only costly.

**Tests.** `a_policy_and_a_correction_do_not_wait_for_a_replacement_that_spins` in `crates/freshet/tests/it/runaways/statements.rs`, and the last two tests of `crates/sql/tests/it/requests.rs`.
