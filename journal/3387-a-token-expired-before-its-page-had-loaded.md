# 3387: A token expired before its page had loaded

**Found by.** CI, in `each_dispatcher_logs_in_and_sees_her_own_live_page`. A page never said "Live" in 90 s.

**Cause.** The test gave that user's tokens a life of one second. `exp` is in whole seconds, so they lasted between nothing and one second, in which the page had to subscribe and the test had to see it. The page logs in again every 11 s or so, which gave a busy machine about eight tries. The product was right to refuse the tokens.

**Fix.** They last 15 s. The test still waits until the gateway refuses the first token, and then demands another token and a live page.
