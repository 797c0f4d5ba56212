# 3562: A table was accepted although it could never be copied

The case `sources.standby_is_accepted_and_never_read` found it for a standby. Rights to single columns did the same, since a copy's `LOCK` needs the right to the table.

Admission now refuses a standby and a server without two slots for Freshet, and tries that `LOCK`. The follower makes the same test of the server before it creates a slot, and about once a second while it reads.

That test also covers a `*` in `synchronous_standby_names`, which was a known issue with only a notice: commits waited for Freshet in place of a standby. Such a server is no longer read.
We considered confirming a position and withdrawing it at once, but that could still release a commit that no standby has.

The tests are `standby_or_too_few_rights_are_accepted_and_never_read` and `a_server_that_takes_anybody_for_its_standby_is_not_followed`.
