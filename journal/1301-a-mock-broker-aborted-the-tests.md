# 1301: A mock broker aborted the tests

**How it showed.** On a busy machine, the tests of the binary once ended with librdkafka's assertion "Failed to-create mock broker listener".

**Cause.** Two tests restart the mock broker. To go down, it closes its listener and binds the port anew. A child process that another test has just forked holds a copy of the listener until it calls `exec`, and the port is taken meanwhile.

**Fix.** `Mock::restart` closes the clients' connections, and leaves the listener alone. The gateway is paused meanwhile in both tests, so it sees the same as before.

**Tests.** `kafka_truncated_between_fetches` and `a_broker_that_comes_back_with_other_records_is_noticed`, whose assertions are unchanged.

**Cost.** None.
