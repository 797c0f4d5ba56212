# 0629: A slow upload gets more time

**How it showed.** At 1 MB/s, an upload of 48 MB never ended. A gateway took no other batch (`slow_upload_wedges_gateway`), and a backup neither ended nor
failed (`slow_backup_never_ends`).

**Cause.** Each attempt was given up after about 30 s, both by us and by the S3 client. A gateway's segments wait for each other, even for one whose producers had left.

**Fix.** The client's limit is off. Each time that an attempt is given up, the next gets four times as long, down to a speed of 10 kB/s. A gateway drops an upload
for which nobody waits.

**Tests.** `slow_backup_never_ends` in `store/src/persist.rs`, and `slow_upload_wedges_gateway` in `uplink/src/segments.rs`.

**Cost.** After a long outage in which connections hang, a large request may wait longer before it tries a new one.
