# 1202: Changes of the catalog starved slow checkpoints

**How it showed.** A review of [1027](1027-checkpoints-filled-the-store.md) found that it gave up any checkpoint which had kept a member waiting for 5 s, if the catalog had changed since. Over a slow link, with a change
every ten seconds or so, no checkpoint would ever end, and producers would be held back (`catalog_changes_starve_slow_checkpoints`).

**Cause.** The leader could not tell an upload that is slow from one that is refused.

**Fix.** Workers now report that the store refuses their writes ([1200](1200-a-full-store-was-called-healthy.md)), and only such a checkpoint is superseded.

**Test.** `catalog_changes_starve_slow_checkpoints` in `coordinator/src/steer/tests_of_room.rs`.

**Also.** Since [1084](1084-gateways-know-the-epochs-of-lagging-pools.md), a gateway did not note when it heard of the epochs that came before its first status. It dated a request from that time
([1021](1021-an-attempt-that-waited-in-a-socket.md)) by a later epoch. The test is `the_epochs_of_a_greeting_date_requests` in `uplink/src/cluster.rs`.

**Cost.** None.
