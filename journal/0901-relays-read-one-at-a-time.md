# 0901: Relayed snapshots of wide rows outgrew the gateway

**How it showed.** Eight subscribers to a view of 24 rows of 10 MB, on six workers, took a gateway with `--memory 256MiB` to 673 MiB.

**Cause.** A [relay](0821-a-view-that-outgrows-its-gateway.md) asks every worker for a page, and learns their size only when they have come. Eight relays could do so at once, and each got 60 MB.

**Fix.** One relay reads at a time, so the next one sees what it has claimed. The peak is now 380 MiB.

**Test.** The case `relayed_rows_outgrow_gateway` in `audit/cases/delivery.py`.

**Cost.** A worker that does not answer holds up all of a gateway's relayed snapshots, also those from other pools, for up to 30 s at a time.
