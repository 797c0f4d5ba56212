# 0608: Producer names filled the coordinator

**How it showed.** A token for one table sent batches under 600,000 new names, and the coordinator took 440 MiB, also after a restart (`producer_names_fill_coordinator`).

**Cause.** The ledger keeps every producer's position for ever, and nothing limited their number.

**Fix.** The leader counts the bytes of each token's names, and refuses a new name beyond 32 MiB. No name is ever forgotten, not even with its token: the retry of a first batch would count twice, and a token that is made again under its name must find its producers.

**Test.** `producer_names_fill_coordinator`, in the coordinator's `seal/tests.rs`.

**Cost.** A token whose programs make up a name at each start must be replaced after about 200,000 starts. A new leader counts all names once. There is a new verdict.
