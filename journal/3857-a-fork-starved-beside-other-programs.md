# A fork starved beside other programs

Found by the review of bd436033, 802fc83c and 686496da, which had raised the tests' limits for it.

**Cause.** A fork's threads ran at a niceness of 10, so that they gave way to their worker's other views. But they then also got only a tenth of a core beside any other program.

**Fix.** The niceness is 5, which is three times the weight. A fork's lanes wait for the other lanes of their own process instead, while that has too few cores for all.
The limit on a hang is 120 s again, the sinks' replacement has 30 s, and the writes of the sinks' tests of forks may get no 429.

**Cost.** A view that spins takes more from other programs on its machine, including other nodes.

**Tests.** `forks_give_way_only_to_other_lanes_that_lack_a_core`, and the restored limits.
