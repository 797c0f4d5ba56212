# 1182: A format has a revision

**How it showed.** Builds that defined the unreleased format 2 differently opened each other's stores and talked to each other. Postcard has no tags, so such bytes may decode and mean something else.

**Cause.** The store's marker and the handshake had only the format's number, which is not raised before a release.

**Fix.** `scripts/record-formats` draws a revision for the newest format, into `crates/protocol/revisions.txt`. The marker and the handshake carry it, and a difference is refused with an error.
A digest of `formats.txt` would have missed the encodings that are written by hand, and would have split compatible builds when a field is renamed. For that, `--renamed` keeps the revision.

**Tests.** `a_store_of_another_revision_of_the_same_format_is_refused` in `crates/store`, and `nodes_with_different_revisions_of_one_format_refuse_each_other` in `crates/net`.

**Cost.** Stores of earlier builds are refused. `--unreleased` always rebuilds the workspace and replaces the golden store. A build with changes that were not recorded is still not told apart, but the tests fail on it.
