# The console: plain files, and what it costs a browser

**Problem.** The console must build without Node, ask nobody else for anything, and stay usable with 300 workers and 1,200 views.

**Choice.** ES modules, compiled into the gateway as they are. A page builds its elements afresh for each status and `patch`
folds them into those on show, which takes twenty lines and keeps clicks, focus and scrolling alive. A framework or a chart
library would have meant checking in a bundle that nobody can read; neither was tried. The console polls the same
`/v1/status` as everybody else and keeps its two minutes of history itself, so the gateway stores nothing for it. The price is
that a new tab starts with empty charts.

## A wrong guess: that 300 rows are nothing

The first version listed every worker, each with a bar that slid to its new width. Measured: the share of a core that
Chromium's main thread used on the Cluster page, over 4 s. It was headless and without a GPU, on a shared machine at a load near
85. The status was a real demo's, with its workers replaced by 300 whose load changed at random. The variants took turns.

| variant | three runs |
| --- | --- |
| all rows, sliding bars | 0.73, 0.67, 0.76 |
| all rows, still bars | 0.37, 0.39, 0.43 |
| the 32 that most need a look, and a search | 0.11, 0.08, 0.10 |

The last is kept. With 1,000 workers it used 0.15, in one run.

## What looking at it changed

- The status names each worker's 16 costliest views of one moment, and the views at the top of that list
  were gone from it a few seconds later. The console now averages over about ten seconds. Since
  what is not named counts as nothing, a cheap view's figure is too low, or missing.
- Pointing at a worker's row picked out its vnodes on the map. The browser test failed on that: after a click on Kill the
  pointer stays on the row, and the whole map was dimmed just while the vnodes moved. Now only the name does it.

## The demo's buttons

`freshet demo` owns the processes, and the page comes from a gateway. A second HTTP port would have needed its own rules on
origins, and would not survive a forwarded port. So the gateway relays `/v1/demo` to a Unix socket that the demo names in a
hidden flag. The gateway's checks of origin and token apply, and a gateway that no demo started has no way to harm anything.
