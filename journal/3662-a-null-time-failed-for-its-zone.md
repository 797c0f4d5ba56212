# 3662: A NULL time failed for its zone

**Found by** an independent test of the fixes for time zones, as `zones.null_time_fails_for_its_zone`.

**How it showed.** A row with a NULL time and an empty zone put a view with `seen AT TIME ZONE zone` in error. PostgreSQL and f4be3051 give NULL.

**Cause.** The new refusal of zones that change at the New Year is a function around the zone alone. It ran whatever the time was, and also failed for a name that is no zone.

**Fix.** It passes such a name on, and the strict function around it decides. It costs nothing.

**Test.** The case itself, which CI runs.

The same test found two more effects of those fixes, which are open and give no wrong row: `nested_nullif_doubles` and `downtime_holds_an_idle_watermark_back`.
