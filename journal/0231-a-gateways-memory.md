# 0231: Who pays when a gateway is short of memory

**Problem.** Subscribers who are up to date share one encoded delta. Those who resume from different epochs each need their own, and 21
who then read nothing grew a gateway by 2 GiB.

All that grows now holds a claim on a share of `--memory`. The question is what happens when a share is used up.

| option | outcome |
| --- | --- |
| Refuse whoever comes next | Not enough. Those who read nothing hold the share for five minutes, and the honest are refused. |
| A limit for each subscriber | Not built. A limit that lets one large view through lets a thousand copies through. |
| Encode a delta piece by piece, as it is read | Not built. A delta is a net change, so all its epochs must be merged before its first row is known. |
| **Cut off who has taken no byte for 1.5 s, and send those who are behind smaller steps** | Chosen. |

Cutting off loses nothing, since a subscriber resumes with `after`. It happens only while a share is short. A reader who is behind halves
her step until its delta fits, and those deltas have a budget of their own, so that they never crowd out the ones that many share.

Under the same attack the gateway peaked at 209 MiB with `--memory 256MiB`.

**Price.** The shares are fixed, so a gateway that only ingests can't use what is set aside for delivery. A client on a link that stalls for
1.5 s is cut off along with the attackers.
