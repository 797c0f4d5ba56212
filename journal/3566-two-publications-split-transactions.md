# 3566: Two publications at one URL split transactions

The case `two_publications_split_transactions` found it. Each table got a slot of its own, so a view showed half of a transaction, against the manual.

The second table is now refused. One slot could name both publications, but PostgreSQL fails such a stream at changes from before either existed. Tables that are already split stay so.

The test has the case's name.
