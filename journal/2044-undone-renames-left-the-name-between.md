# 2044: Undone renames left the name between

Case: `security.undone_renames_leave_the_name_between`, found by an attack on [1880](1880-a-new-token-read-under-a-former-name.md).

**How it showed.** A script renamed the view `secret` to `shown` and then to `last`, failed, and was undone. From then on a token for `shown` could read the view by claiming to resume.

**Cause.** Since [1310](1310-an-undone-rename-left-its-name.md), an undo adds no former name. But it kept those that the script itself had added.

**Fix.** An undo also removes the former names that were given up since the script began. That holds too if the script's renames cancel out, and there is no statement to undo them.

**Test.** The case's name, in the gateway's `changes.rs`.

**Cost.** If the name between was already a former name, nobody can resume under it after the undo.
