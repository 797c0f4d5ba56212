# 5190: Where the time goes on 300 cores

## The question
Courier's `--forever` form has never run on many machines. When 300 cores of workers are offered 2M events a second, for 40,000 subscribers and with default settings, how much do they take, and what do they do with their time?

One machine can't say. It has no network, no store that is far away and no machines of uneven speed, and its teams have at most 24 members.
