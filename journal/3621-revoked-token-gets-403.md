# 3621: A revoked token got 403

**Found by.** The checker of records, with the case `revoked_token_gets_403`.

**How it showed.** Polls that waited on a gateway while their token was revoked got 403 in place of 401.

**Cause.** Rights were read from the newest catalog, and the revocation from a flag that is set a little later.

**Fix.** `Grant::check` takes both from one catalog.

**Cost.** None.

**Tests.** `revoked_token_gets_403`, in `access/mod.rs`.
