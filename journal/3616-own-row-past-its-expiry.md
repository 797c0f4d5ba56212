# 3616: A transaction saw its own row past its expiry

**Found by.** The review of backlogs, with the case `transaction_sees_row_past_its_expiry`.

**How it showed.** A transaction read a row that it had written with an expiry in 2001.

**Cause.** The overlay did not apply the expiry.

**Fix.** It does, by the snapshot's time or else the newest epoch's.

**Cost.** None.

**Tests.** `transaction_sees_row_past_its_expiry`.
