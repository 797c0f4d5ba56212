# 3406: A delta needs the same row filter

## Who found it
The case `admitted.resume_with_new_claims_mixes_rows`.

## How it showed
A reader's renewed JWT named another port. She resumed, got a delta, kept the old port's row and lacked the new one's.

## Cause
A cursor is only an epoch, and nothing tied it to the filter through which her rows had come.

## Options
| Option | Why it was not taken |
| --- | --- |
| Send a snapshot if the JWT was issued after the epoch. | Most clients get the new JWT first, and go on with the old stream until it ends. |
| Give each snapshot a tag, which the client sends back. | Programs that send only `after` would get a snapshot at every poll. |

## Fix
Gateways tell each other, through the leader, in which spans of time each subject was served through which filter (`protocol/src/row_filters.rs`). One who resumes gets a delta only if her present filter was in use at her epoch, and no other of hers was.
The leader tells a new gateway all that it knows, and each gateway tells a new leader. What is not known costs a snapshot.

## Cost
Each subject costs one small entry for each protected view every 2 s. After a restart of the whole cluster, such readers get a snapshot. A subject that uses two filters at once gets one whenever it resumes.
JWTs without a `sub` can't be told from other people's, so such a reader is believed if anybody had her new filter at her epoch.

## Test
`policies::resume_with_new_claims_mixes_rows` in `crates/freshet/tests`, with a changed claim, a changed role, a policy with a subquery, and a second tab.
