# 1880: A new token read a view under its former name

Case: `security.new_token_reads_under_former_name`.

**How it showed.** The view `public_a` was renamed to `secret`, and then replaced by a query with a secret column. A token that was made afterwards for `public_*` read it, by a subscription or a live query with `after=1`.
Nothing in the catalog's listing told its maker of that name. [Journal 1107](1107-what-the-security-review-had-left-out.md) had taken this for documented behaviour.

**Cause.** Subscriptions resume under the name that they asked for, and anybody can claim to resume.

**Fix.** The catalog records the version that made each token, and the one in which a view gave up each name. To use a former name, a token needs a right to the view's present name, or to one that the view has had since the token was made.
An older token keeps what it could read before, since its subscriptions must go on.

**Test.** The case's name, in the gateway's `changes.rs`.

**Cost.** A token that is revoked and made again after a rename must list the new name too. The catalog's format has changed.
