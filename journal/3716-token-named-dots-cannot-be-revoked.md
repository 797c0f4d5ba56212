# 3716: A token named with dots could not be revoked

**Found by.** An independent test of the operator's tools, with the case `token_named_dots_cannot_be_revoked`.

**How it showed.** `freshet token revoke ..` failed, and the token stayed valid.

**Cause.** A URL drops the segments `.` and `..`.

**Fix.** Those two names are refused. The command still can't revoke such a token of an earlier release.

**Cost.** None.

**Tests.** `token_named_dots_cannot_be_revoked`, in `crates/serve/tests/it/migrations.rs`.
