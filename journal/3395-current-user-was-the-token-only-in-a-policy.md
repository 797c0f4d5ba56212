# 3395: current_user was the token only in a policy

**Found by.** An independent test of policies, as `current_user_is_not_the_token`.

**How it showed.** Under the manual's own policy, `owner = current_user`, a token's `SELECT .. WHERE owner = current_user` found nothing, and her `DELETE .. WHERE owner <> current_user` deleted her own rows.

**Cause.** Outside a policy it was the constant `freshet`, for the sake of the system catalog.

**Fix.** In a statement or a live query it is the name of the token, unless that is an administrator's. It counts as reading her claims, so a JWT that names another token resumes with a snapshot. The system catalog's one user follows, since it is defined by `current_user`.
A materialized view is planned once for all users, and keeps `freshet`.

**Test.** The case.

**What an independent test of the first version found.** The cases are in policy_names.py. `DEFAULT current_user` stored `freshet`, so the same `DELETE` took her rows by another way. A table's definition is planned once for all writers, so it now refuses the call. A default that was stored earlier keeps giving `freshet`, and the changelog has a step for it. Its text still says `current_user`, so a dump of it does not load until it is changed.
`regrole` and `pg_get_userbyid` still knew only `freshet`. And `current_role` without parentheses had always been `freshet`, even in a policy, which showed each token the administrator's rows.
