# 1504: Many subjects of one role can't multiply its waiting requests

**How it showed.** A review found it in the code. A client who can get JWTs for many subjects could keep any number of requests waiting, at about 30 kB each, outside the gateway's `--memory`.

**Cause.** Waiting requests were limited for each subject, and subjects are not limited.

**Fix.** A role's subjects together may have one and a half times as many as one. So a single subject still can't lock the others out. What a gateway keeps for a subject goes with her last connection, and the verified JWTs that it remembers were bounded already.

**Test.** `many_subjects_do_not_multiply_the_open_requests` in `crates/gateway/src/access/mod.rs`.

**Cost.** A role's pollers beyond about 6,000 for each 256 MiB of `--memory` get status 429. Two subjects who collude can take all of their role's requests, but none of another's.
