# 1310: An undone rename left its name

Case: `security.undone_rename_leaves_its_name`.

**How it showed.** A review of [1180](1180-a-live-query-follows-a-rename.md) found it. A script renamed the view `secret` to `shown`, failed, and was undone. Its status of 400 said that nothing had changed.
Yet a token for `shown` could from then on read the view, by a subscription or a live query that claimed to resume.

**Cause.** An undo is a rename like any other, so the catalog kept `shown` as a former name of the view.

**Fix.** An undo adds no former or vacated name. Those that the catalog already has stay.

**Test.** `undone_rename_leaves_its_name_no_more`, in `crates/gateway/tests/it/changes.rs`.

**Cost.** One who subscribed under the new name while the script ran can't resume under it.
