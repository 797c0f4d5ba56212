# 3528: A browser's repeat of a statement does not run

## Found by
The case `browser_runs_statement_twice`. A connection closed before the reply, and one `UPDATE` counted twice.

## Cause
Chromium sends a `POST` again if a kept connection closes, and a page can't turn that off.

## Fix
In a browser, the TypeScript client and the console give each request a random id. Before a request that writes runs, the gateway records its id in the log, and refuses one that is there. A gateway's own memory would miss a repeat that a balancer sends elsewhere, and a producer for each page would use up a token's names. So the ids are in 4,096 sets of eight.

## Cost
A write from a browser waits for three more answers of the coordinator. A repeat is missed if eight other requests of its set came in between, which takes thousands of requests.

## Test
It is tested by `clients::typescript_stays_live_in_ten_tabs`.
