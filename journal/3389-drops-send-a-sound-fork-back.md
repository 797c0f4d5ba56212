# 3389: Drops of other tables send a sound fork back

**Found by.** Two runs of audit/cases/soak.py. It is open.

**How it showed.** A costly but sound view stood at one checkpoint of its fork for about 30 minutes in one run, and for over nine in the other. Its subscribers timed out, and the state was `healthy`. In the second run the leader logged 57 stops of tables that had just been dropped, each with a new generation, about every 9 s.

**Cause, as read.** Once `is_stuck_on_dropped` holds, `stop_dropped` names all that was dropped in any epoch since the checkpoint, also in epochs that the fork has not reached. Each new drop therefore starts the slow step again. We don't know which condition held. The count of fatal generations is likely, since the soak kills workers.

**A fix to try.** Go back only if something that was dropped is in the stuck epoch or an earlier one.

**The soak's other figures.** The second run was ended after about 18 minutes, since this hang distorted it. The gateways had then grown from 67 to 94 MiB, and from 28 to 48 MiB. So it has not been shown that they level off.
