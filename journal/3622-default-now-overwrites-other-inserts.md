# 3622: Inserts with `DEFAULT now()` in their key replaced each other

**Found by.** The review of the fixes to statements, with the case `default_now_overwrites_other_inserts`.

**How it showed.** Of 80 confirmed inserts from four sessions, about half were left.

**Cause.** The fix of 3615 gave defaults the time of the newest epoch, which all writes within that epoch share.

**Fix.** Without a snapshot, the one `now()` of such a write is the gateway's clock again. That is ahead of the epochs, which is why 3615 wrongly rejected it. So the session's next statement that reads `now()` waits for an epoch that is as late.

**Cost.** That statement may wait for one epoch. If none is sealed for 2 s, it goes on with an earlier `now()`.

**Tests.** `default_now_overwrites_other_inserts`.
