# 1024: A snapshot that took over 20 s to read was never read

**How it showed.** Over a slow link, a coordinator abandoned each read of the log's snapshot after 20 s, and so never started.

**Cause.** A request's time limits grow with its size ([0629](0629-a-slow-upload-gets-more-time.md)). The size of a named object is not known beforehand, and counted as zero.

**Fix.** If the answer announces over 128 KiB, the object is asked for again with the limits of its size. That covers large log entries too.

**Test.** `slow_snapshot_is_never_read` in `store/src/named.rs`.

**Cost.** Reading such an object takes one more request.
