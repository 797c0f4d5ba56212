# 5160: One queue for all tests, and one build

**The problem.** CI took 41 minutes on 32 cores, and the README's first command built for 14. About fifty test programs, the audit, the promises and the cases ran in turn, and each waited for its slowest test. A heavy test also starved its neighbours' nodes, which were then rightly taken for dead.

## The build

| Change | What it does by itself |
| --- | --- |
| `release` has no link-time optimization and 16 units. The profile `shipped` has the earlier settings. | An earlier study measured 872 s against 377 s. |
| The futures of the coordinator, the worker and `serve` are boxed in their own crates. | An async function is compiled where it is awaited, so the last crate compiled all three nodes, by itself. It took 582 s as one unit, and 126 s as 16. It now takes under 40 s on a busy machine. |
| DuckDB checks the BI mix and Nexmark, in place of DataFusion. | The lock file lost 785 lines, and the workspace has no feature left. The same tests run. |
| `rcgen` always has `pem`. | It was the only feature that tests turned on, and it made them rebuild every crate above `net`. They now build only crates that the binary lacks. |

OpenSSL is still built from source, which takes 90 to 160 s of the critical path. The system's would save some of that, but a newcomer would have to install it.

## The queue

Every Rust test, case and scenario is now one process in [one queue](../scripts/suite/schedule.py), which starts the longest first. Clippy is one of its jobs. All of them together take about 10,000 CPU-seconds, which is five minutes of 32 cores. Most tests in real time wait for timers, so two cores for each was far too many.

| Option | Verdict |
| --- | --- |
| Nextest, with the cases behind a Rust harness | Not built. It has priorities and weights, but by filters, and we want them from 800 measured times. |
| Cores of its own for each test | Not built. A worker's default threads follow the cores that it may use, so the tests would run another product. |
| Longer timers in the rigs | Not built. Fault tests must have the default ones. |
| A session for each test in real time, and a weight from its CPU time | Chosen. Linux shares the cores out by session, so a test with hundreds of threads takes only its own share. Tests that only compute have one session between them. |

No test was taken out for this. [Few cases repeat a test](5163-few-cases-repeat-a-test.md), so that saved little.

## The runs

All had 32 cores. The first three shared them with several builds and clusters.

| Run | Time | Result |
| --- | --- | --- |
| The queue alone, without recorded times, at a load of 90 to 180 | 10 minutes | 3 of 2,655 failed. Two awaited the recording of the format, and one was a case of the sinks' replay, which was still being built. |
| The queue alone, at a load of 100 to 240 | 10 minutes | 4 of 2,716 failed. |
| The same, at a load of about 110 | 7 minutes, but for a test that hung | 2 of 2,719 failed. [5162](5162-what-the-first-whole-runs-found.md) has the causes of these six. |
| `.ci/run` in a fresh clone, with no tool installed, on an idle machine | 836 s: 369 for the build and 459 for the queue | All 2,713 passed. |

`cargo build --release` took 282 s from nothing, beside two other builds.
