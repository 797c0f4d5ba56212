# 3363: The Rust client took 0.0 and -0.0 for one row

**Found by** `live::live_queries_give_postgresqls_answers_through_faults_and_reconnections`, which failed now and then with "is deleted and put back".

**Cause.** The gateway rightly sends a change from `-0.0` to `0.0`. `Replica` keeps its rows by their JSON text, but its two checks for a needless change compared JSON values, and those two numbers are equal. So it reported a breach of the protocol and gave up.
The test met that only when a delta happened to span the two values. The clients for Python and TypeScript have no such check.

**Fix.** Both checks compare the text. A deleted row is printed once more for that.

**Test.** `replica::tests::a_zero_may_change_its_sign`, with and without a key.
