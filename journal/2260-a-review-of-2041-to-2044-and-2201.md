# 2260: A review of 2041 to 2044, and of 2201

An independent review tried these on loopback. It found no wrong answer, leak or hang.

| Fix | What was tried | Result |
| --- | --- | --- |
| [2041](2041-three-more-ways-to-time-a-hidden-value.md), answers | 32 live queries and pages under each of 7 policies, with and without an index, resumed after each of 9 rounds of random changes | All 2,016 results agreed with a model, and so did the same queries as `SELECT`s. None was ended or needed a second snapshot. |
| 2041, cost | 100 pages under each of three policies that are more than equalities, beside 20,000 changes a second beyond their windows | In 12 s the gateway used 1.8 to 2.8 s of CPU, where it had used 0.6 s. No page was ended, and the lag stayed under 0.2 s. |
| [2042](2042-long-names-of-tokens-shared-rows.md) | JWTs whose subjects differ only after 63 bytes or in trailing spaces, under six forms of policy on four types. `TO` and a JWT's role with names of 64 bytes. | Only `owner IN (subject, 'z')` on a `name` or a `char(n)` takes two subjects for one. It compares in the column's type, which is PostgreSQL's rule for such a list. |
| [2043](2043-a-patterns-syntax-tree-outgrew-a-gateway.md), refusals | Alternations of 1,000 to 20,000 words in a `SELECT`, two views and a live query, on the builds before and after | They agreed up to 40 kB, and at every size if case counts. A view that lacks the memory is stopped, and never gives another answer. |
| 2043, memory | 13 more huge expressions, each from 256 connections | A gateway of 256 MiB took at most 415 MiB. The worst was `\x6` repeated, which the estimate counts as nothing. |
| [2201](2201-a-command-died-of-a-segmentation-fault-as-it-exited.md) | `SIGTERM` and `SIGINT` during 24 long statements and 12 costly live queries. Commands whose standard input stays open. 3,000 runtimes that were dropped on their own threads. | Every node and command exited as soon as it had before, and no drop blocked. |

**Tests.** Each regression test of 2041 to 2044 was run with its fix taken out, a part at a time. Two parts could go unnoticed, and their tests now fail without them:

- `page_tells_hidden_value_by_time` did not see whether the bound is tested before the policy, since the rows are the same either way. It now counts the interruption points that the policy passes.
- `spelled_out_cases_outgrow_gateway` did not cover the parse that precedes spelling out the cases.

That `delivery` passes no bound to its first look at an epoch is covered only by the case `security.page_tells_hidden_value_by_time`.
