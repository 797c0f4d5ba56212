# 1305: A test blocked its own request

**How it showed.** In one of three runs beside other load, `trial_keeps_killing_workers_only_until_their_deaths_are_proof` got no status within the client's 3 s.

**Cause.** The gateway answers that request from memory. But the test asked on the thread on which it also waited for each killed worker to exit, which can take long on a busy disk. We inferred this from the code, and did not reproduce the failure.

**Fix.** The test asks on a thread of its own. Its timeouts and assertions are the same.

**Cost.** None.
