# 3399: A backup passed over the coordinator's note

**Found by.** An independent test of backups. The cases are in unread_notes.py.

- **`lost_identity_hides_note_from_backup`.** The note was read only for a store that could be run, although the guide promises it for one that has lost its `identity`. It is read there too.
- **`backup_ignores_cache_that_it_cannot_open`.** A `--cache` that could not be opened was ignored in silence, by `upgrade` too. Both now say so. They go on, since the note is only an extra check, and a backup without it is better than none.
