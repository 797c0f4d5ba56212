# 4006: The chart wrote a million as a float

**Found by** an independent test of the chart, as `imports_and_clocks.chart_renders_million_as_float`.

**How it showed.** `FRESHET_MESSAGE_RATE: 1000000` became `1e+06`, and the gateway exited.

**Cause.** Helm reads every number of a values file as a float.

**Fix.** One template writes numbers in full, for both maps of variables, the sizes of memory and cache, and the time to drain. It costs nothing.

**Test.** `deployment::chart_renders_million_as_float`.

A later independent test found the same in an image's tag such as 20270109. The test now has one.
