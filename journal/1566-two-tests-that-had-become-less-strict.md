# 1566: Two tests that had become less strict

## The fuzzer's time zones

The fuzzer's sessions had been moved from Oslo to Berlin, which hid a difference from PostgreSQL before 1970. The oracle is what differs.
Debian's server reads the system's zones, which are built with IANA's `backzone`, and there Oslo is at +02 in July 1960. Among the zones that come with PostgreSQL 18.6, Oslo's file is the same as Berlin's, as it is for us, and gives +01.

Freshet's sessions are in Oslo again, and the oracle is asked about Berlin in their place. The years 1066 and 1900, which had been tried only in UTC, are now tried in all three zones.

## `long_queries_take_all_turns`

The gateway's test of [1543](1543-one-token-took-all-turns-and-seats.md) had lost its assertion that the scan does not wait for the slow queries to end. It is back, and also demands that none of them has ended.
The slow queries now have no time limit that could make room for the scan, and neither have those of `two_tokens_take_all_turns`.

**What still stands.** With a token's share of the turns and the spare turns both taken out, this test still passed, in 3 s. So it does not guard the fix, for a reason that [1815](1815-a-test-of-turns-that-passed-without-its-fix.md) has since found and removed.
The unit test `long_queries_take_all_turns_never_since_a_token_gets_half` in `gateway/src/access/mod.rs` guards the share itself.
