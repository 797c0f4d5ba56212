# 3659: An imported view kept its faults, even when it was replaced

The cases `admitted.upgraded_view_differs_from_its_query` and `upkeep.replaced_view_keeps_old_plan` found it. A stored plan calls the functions of its release. Nothing named such a view, and replacing it with its own text did nothing if it read a table with a retention.

The import now notes such views in `Catalog::outdated`. So it does for the shapes of 3650 and of 3652 to 3655, whose plans or state may be wrong. The status names them, and a replacement builds them again, or is refused if that would lose history.

**What stands.** Nothing builds such a view again by itself, so it differs from its query until it is replaced. The shapes include views that were never wrong. Those of 3651 are not noted, since nearly all local days are sound.

The tests are `only_views_that_an_earlier_release_may_have_got_wrong_are_outdated` and `replaced_view_keeps_no_outdated_plan`.
