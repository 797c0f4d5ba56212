# 3760: A sink waited for an hour for a replaced view that spun

**Found by.** A review of forks, and the case `replacing_spinner_drops_shown_alerts`, which reported the silence without judging it.

**How it showed.** The screens got the new view at once, but its sink sent nothing until `max_lag` stopped the old one.

**Cause.** The fork computes the old view up to the swap, so that the sink gets the events of each epoch. That is right for a view that is only costly.

**Fix.** A fork that has no views any more is given up once it has stood still for a minute while all its workers were at work. The sink still gets every epoch that the fork had finished, which includes all that a screen could have shown. It gets the net change of the rest, and names those epochs.

To stop the old view at the swap would have been quicker. But a view that is some seconds behind would then lose alerts that are sent today.

**Cost.** A replaced view that needs over a minute without reading further input used to be waited for. The sink now gets the net change from there to the swap.

**Tests.** `replacing_spinner_drops_shown_alerts`, in `crates/freshet/tests/it/scripts/sink_gaps.py`, no longer lowers `max_lag`.
