# 4057: What stays open for subscribers

| Issue | Why |
| --- | --- |
| `new_subscriber_hears_nothing` | No fix is possible while a snapshot must come first, and no running node has the rows ([1086](1086-a-new-subscriber-in-a-stall.md)). |
| `restart_shortens_resuming` | An attempt took ten times the CPU time ([1772](1772-three-limits-that-stay.md)). We made no second one. |
| `one_message_outgrows_full_gateway` | The queries' rows take 40 MB, their changes 80 and the view's 64, where the gateway has 160 MiB with its overdraft. It still stands after [4054](4054-a-restart-ended-a-live-query.md). The view's changes would have to be read in pages for each query, which we did not build. |
| `wide_row_ends_subscription` | Workers would have to send a row in pieces, which we did not build. Showing the view as in error would keep the stream open, but two gateways would then give different answers for one epoch. |
| A fault during a read of several pages, with twins | The read waits until the silent worker is given up, which takes a second. Asking both twins for each page would need pages that do not depend on a placement. We did not build that. |
| A lower epoch after a restore | The original and the restored cluster know nothing of each other, so no fixed leap outruns every later start of the original. Leaping to a number that a client names would let any client use the numbers up. |
| A snapshot after a swap, for one who was away | It breaks no promise: a swap redefines the name, and only connected subscribers are promised a delta. The interface now lists it. |
