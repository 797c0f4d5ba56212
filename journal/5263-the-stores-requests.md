# The store's requests

## Reads that can wait

At half of the usual read quota, a merge of pages held results up for 7 to 10 s. It read 750 segments, 64 at a time, and each refusal was followed by a HEAD.

A request is now urgent or *patient*. After the store has throttled a fifth of the last few reads, a process's patient attempts go one after another and are not hedged. The gap between two falls from 500 ms to nothing over 30 s. That is in the one place where requests are retried, so it covers merges, the collector, listings, preloads and copies.
Narrowing `Bulk`'s window was the first idea. It would not have held back the retries that are in flight, nor the collector's single reads.
The first version left half of `Store::pace` between two, and results were still 3.6 s late. By the code, that gap is short while few requests are refused, and ends after 4 s, when 64 reads meet the quota at once.
This one gave 2.5 s, against the case's limit of 3 s, in one run on a saturated machine.
A refused read is followed by no HEAD, and retries have jitter. The jitter comes from a count, so that a simulation repeats.

## Keys

The bucket's client renews temporary keys within a request, and fails that if the issuer does. It does not tell when keys expire. But it gives none from its cache that have under four minutes left, so keys that it has confirmed are used for 200 s, and it is asked again in the background every 2 to 6 s.
An issuer whose keys live for less than that is covered only while it answers. An idle node may then have one request refused, which is retried.

With the issuer away for 15 s, results were at most 0.2 s old, against 13 to 14 s. It was asked 15 times, against about 270.

## Listings

Each round of the collector listed every segment. It now passes over settled windows with `start-after`, and counts only 20,000 settled segments again, in turn, to find uploads that landed late. By count, a day of 2,400 segments a second took 207,000 requests a round, and now takes about 20 beside the unsettled windows.
A late upload among that many is then found after 10,000 rounds, which costs only its room. A directory has no order, and is still read whole.

## Not done: spreading the names

All new objects still fall into one range of names. A hash in front needs a mark in the key, since old objects keep their names, and the nonces of formats 2 and 3 use all their bits. A new `Kind` for each spread folder would do. Backups, the importer and the audit all know the present names, and no bucket was at hand that shows the gain. Requests were not counted at the full size either.
