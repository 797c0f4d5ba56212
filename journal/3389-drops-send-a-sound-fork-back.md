# 3389: Drops of other tables send a sound fork back

**Found by.** Two runs of audit/cases/soak.py.

**How it showed.** A costly but sound view stood at one checkpoint of its fork for about 30 minutes in one run, and for over nine in the other. Its subscribers timed out, and the state was `healthy`. In the second run the leader logged 57 stops of tables that had just been dropped, each with a new generation, about every 9 s.

**Cause, as read.** Once `is_stuck_on_dropped` holds, `stop_dropped` names all that was dropped in any epoch since the checkpoint, also in epochs that the fork has not reached. Each new drop therefore starts the slow step again. We don't know which condition held. The count of fatal generations is likely, since the soak kills workers.

**Fix.** A dropped table or a cancelled build sends a team back only if it has input in an epoch that the members can have begun. Epochs overlap and a fork folds them, so that is up to six after the stuck one, and to the end of that run. Those epochs are fixed while the team stands still, so later tables can't restart it. If it does go back, it leaves out all that was dropped, as before.
A dropped view still counts wherever it was made, since the ledger does not know that. No `CREATE` ends in a team that stands still.

**Test.** `a_dropped_table_sends_a_stuck_team_back_only_if_its_input_may_be_in_the_way`, in the warden.

**The soak's other figures.** The second run was ended after about 18 minutes, since this hang distorted it. The gateways had then grown from 67 to 94 MiB, and from 28 to 48 MiB. So it has not been shown that they level off.
