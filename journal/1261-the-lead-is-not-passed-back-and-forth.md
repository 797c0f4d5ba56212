# 1261: The lead is not passed back and forth

**How it showed.** In a test of the rule of 1123, two coordinators changed places every few seconds, for ever, if reads were slow for whichever led. That is so when they wait behind the leader's own work. A store with a long tail, 15 ms for most reads and 400 ms for 3% of them, changed the leader too. Each change begins any move afresh.

**Cause.** A leader's reads were compared with those of a standby that has nothing else to do. And they were judged by their mean, which two long reads of twelve decide.

**Fix.** A leader is judged by the median. One that was slow remembers how slow, and takes over again only from a leader that is three times slower than that. It forgets this at once if its reads stay slow when it stands by, since its way to the store was then at fault, and otherwise once no leader has been slow for ten minutes.

**Test.** The three in `coordinator/src/log/latency.rs`.

**Cost.** If a coordinator's way to the store mends just as it loses the lead, and its successor's turns as slow within ten minutes, the successor stays. So does a leader with fewer than half of its reads slow, until its entries are 1.1 s apart.
