# 3520: Producers finish on slow links

## Found by
The case `libraries.clients_never_finish_on_slow_link`. A batch that needed 36 s was sent again every 15 s, without a word.

## Cause
The time limit of Python and TypeScript covered the upload.

## Fix
It doubles as the Rust client's does, and a batch that has failed for 15 s gets a warning.

## Cost
The first attempts are wasted.

## Test
It is tested by `producers::clients_never_finish_on_slow_link`.
