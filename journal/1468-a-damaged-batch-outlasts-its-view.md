# 1468: A damaged batch outlasts the view that needed it

Case: `durability.damaged_input_outlasts_its_resumed_view`. [1830](1830-a-backfill-reads-only-what-a-view-needs.md) has since fixed it.

**How it shows.** One request resumes or creates two views, and only one of them needs an object that is damaged. Their pool waits, as it should. But after a `DROP` of that view it goes on waiting.
No answer is wrong, and the pool goes on once the object is restored.

**Cause.** The views have one backfill, whose steps are in the log. A stuck step is emptied only if [the whole backfill is cancelled](1404-a-damaged-kept-checkpoint.md), and loses a table's batches only if that table is dropped.
The log does not say which view needs which batch or kept checkpoint.

**What would fix it.** Either the steps name the views that each part is for, or a resumed view can be stopped again by a statement, which would cancel the backfill and lose nothing. Neither has been tried.

**Meanwhile.** Restore the object, or drop the damaged batch's table or all views of the request. Dropping a resumed view loses its older rows, so resume such views one in each request.
