# 0606: Settings were not obeyed

**How it showed.** `SET timezone = 'CET'` had no summer time, `"Acme"` lost its capital, a `SET` survived `ROLLBACK TO`, and `set_config` acted under `WHERE false` (`setting_not_obeyed`).

**Causes and fixes.** The session's zone was read as an abbreviation, and the four that are also zones now mean those. Quoted words were lowercased like bare ones. Savepoints were ignored, and now keep the settings.
`set_config` acts while it is bound, so it is now refused unless it is certain to be called, and has no effect if its query fails.

**Test.** `setting_not_obeyed`, in the gateway's `sql.rs`.

**Cost.** `set_config` is refused in a subquery, inside another function, or with `WHERE` or `LIMIT`. A session keeps up to 64 copies of its settings.
