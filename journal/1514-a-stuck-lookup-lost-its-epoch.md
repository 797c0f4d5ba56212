# 1514: A lookup that waited for a stuck thread lost its epoch

**How it showed.** An independent review of [1512](1512-a-stuck-thread-for-lookups.md) stopped the thread for lookups while a producer kept writing. Six of 16 readers got no answer in 70 s (`stuck_lookups_lose_their_epoch`).

**Cause.** Only the questions that waited for the engine kept their epochs readable. When the engine took a lookup over after 3 s, its epoch had been forgotten. The gateway asked again at a newer one, and the same happened.

**Fix.** The lookups that wait for their own thread keep their epochs too. In the same trial, all were then answered.

**Test.** `stuck_lookups_lose_their_epoch` in `worker/src/questions.rs`.

**Cost.** An epoch stays readable for up to 3 s longer. While the thread stays stuck, queries also wait for each other at their gateway, and took up to 12 s in that trial.
