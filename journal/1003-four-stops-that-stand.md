# 1003: Four bugs of stops that still stand

None of them loses data or gives a wrong answer. These are the fixes that we considered for each, and why we built none of them.
The first two were fixed later, in [1152](1152-chance-is-no-proof.md) and [1151](1151-one-call-or-many.md).

**`trial_keeps_killing_workers`.** The kernel kills a worker that is within its `--memory`, again and again, while a view over a retention fills it in small steps. The coordinator sees only deaths during a large epoch.
It sees the same if something else kills the worker at regular times, down to the worker's size at each death. So any count of deaths that stops this view also lets chance stop a harmless one, which then loses its older rows.

**`first_flood_stops_view`** is new, and confirms what [0506](0506-a-flood-into-a-costly-view.md) suspected. Twenty batches of 50 rows come at once for a view that takes 7 ms a row, and the view is stopped. It can be built again.
Operators gather small batches before they work, so nothing shows that the view is getting through them. A trial would show it. But then every true runaway under several producers would be tried too, and would delay the others at least twice as long, which is over the promised 5 s.

**`full_disk_stops_sharer`.** To name the large view first is not enough. The narrowed join keeps the rows that it has stored, so the disk stays full, and the small view is then its only user.
To spare that view would hold its producers back for good, since a narrower join can't be backfilled on a full disk. The join would have to delete its unwanted rows, a part in each epoch.

**`culprits_one_by_one`.** Five runaways in one epoch take 2 s for the first and 1.1 s for each other, of which 1 s is the limit itself. They run on one thread, so only a lower limit would shorten that, and it would stop harmless views.
