# 3242: A kernel's fuel lasted a tenth of a second

## The problem

On 300 workers at 1M events a second, half of the ordinary epochs of the pings and the app events took two or three steps. A divided epoch stops all pipelining, so those teams stayed 2 to 4 s behind.

We printed what each call burnt in `engine_cost`, on 40 members with epochs of 600,000 events. After 9 s of events, the pings' kernel burnt 21 of its 32 MiB in 47 ms, while it had sent under 1 MiB.
A replayed fact is read once and emitted twice, and each time burns its bytes. Yet none of them is kept. The limit of 32 MiB was meant to be a second or two.

## The options

- *Raise the limit for all.* That also raises what a stage may send and store, and the blocks that it may read from disk.
- *Stop charging emitted rows.* Small workers would lose a bound that their memory may depend on.
- **Give only the kernel more**: four times the rows and sixteen times the bytes, if its facts are in memory and the thread has about 1 GiB. That is 1.4M facts. We chose this.

## Open questions

- The gain has not been measured on real workers.
- Once any of a kernel's facts have spilled, it has the former fuel.
