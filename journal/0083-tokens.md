# 0083: Tokens live in the catalog

**Problem.** A token must work on every gateway as soon as it is made, and revoking it must end streams on all of them.

**Options.** Nothing here was a matter of speed, and nothing was measured.
- *Signed tokens* need no lookup, but revoking one needs a list that every gateway follows, which is the whole problem again.
- *An object of their own in the store* would have to be polled, at a price for each request.
- *The catalog* is already swapped by compare-and-set, and announced with every epoch. A gateway that is cut off from the
  coordinator, and so misses a revocation, also publishes no further epoch.

**Decision.** The catalog, which holds only digests. Secrets are 128 random bits, so a plain hash is enough. The first
administrator is a flag of the gateway. Tokens are managed over HTTP and not in SQL, where statements get echoed and kept.

Two holes that showed only in writing it:
- Producer names are global, so a token for one table could send another's producer and `seq`, and have that producer's real
  batch dropped as a duplicate. A limited token's producers now have its name in front.
- Comparing `Origin` with `Host` does not stop a page that points its own name at loopback. An open gateway therefore
  refuses dotted host names that were not allowed.

**Price.** Making a token stores the whole catalog anew, and every worker reads it. That suits a token for each application,
not one for each visitor.
