# 4601: A worker was put out and taken back at once

**Found by.** A run of the cases outside CI on busy cores, in `fault_between_steps_changes_answer`.

**How it showed.** After a crash in a large epoch, two workers of 32 MiB were left. They began 300 generations in 180 s, all from one checkpoint, and results stood still.

**Cause.** One was so busy that a request to the store waited for 1.2 to 1.7 s, so it was blamed for a bad path. The other lacked the memory to do without it, so it was taken back in the same decision. The new generation had the same members, and only threw their step away. A member on probation is blamed sooner, so that repeated for good.

**Fix.** A wait for the store counts against a member only if the workers that could take over have the memory.

**Test.** `a_member_that_waits_for_the_store_is_given_up_only_if_the_others_can_do_without_it`. The case needs busy cores to show it.
