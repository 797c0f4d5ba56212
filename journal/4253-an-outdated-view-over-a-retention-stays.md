# 4253: An outdated view over a retention can't be made right

The case `imported_view_over_retention_stays_wrong` shows it, and is expected to fail. Such a view holds results of rows that are gone, so nothing can compute them again.

Three other ways were worked through, and none was built.

- *Use the corrected function from now on.* A row that leaves a window is computed again to be retracted. It would then retract a row that the view never had.
- *Make the old function fail where it differs.* That has the same fault, and says nothing of the results that are stored.
- *Refuse to read the view.* The import names views by their shapes, such as any cast of a text to a time in format 2, and most of those are right. Their screens and sinks would stop at the upgrade, against the promise that a store opens whole.

A notice for each query of such a view was built, and taken out again. A reply with rows over HTTP has no notices, and neither has a subscription or a sink, so most readers would not have got it.
The status goes on naming the view under `problems` until it is replaced.
