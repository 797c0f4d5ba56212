# 4008: Downtime held an idle watermark back

**Found by** the case `zones.downtime_holds_an_idle_watermark_back`.

**How it showed.** After downtime, windows over a silent table closed late, by up to the delay of its watermark.

**Cause.** Downtime had become a leap, and the delay was counted without leaps.

**Fix.** A leap is left out only for the time `idle`, or for the delay if that is shorter. Counting it at once was rejected, since rows that producers had held during the downtime would be late before they could be sent. It costs nothing.

**Test.** `seal::tests::downtime_holds_an_idle_watermark_back`, which failed before the fix.
