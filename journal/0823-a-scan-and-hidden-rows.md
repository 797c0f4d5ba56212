# 0823: A scan is not charged for hidden rows

**How it showed.** A `SELECT` that only filters and projects was refused for memory 84 kB sooner when a hidden row had 300 kB. So a reader could measure the size of the hidden rows, and a very wide one made her query fail.

**Cause.** [0700](0700-hidden-rows-and-memory.md) left out the streamed scan, which claimed and decoded each page before it applied the policy.

**Fix.** The policy is applied to each page first, outside the supervisor.

**Test.** `a_scan_is_not_charged_for_hidden_rows` in `crates/gateway/tests/it/hidden_rows.rs`.

**Cost.** Under a policy, a scan decodes the visible rows twice.
