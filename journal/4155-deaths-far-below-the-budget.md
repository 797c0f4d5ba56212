# 4155: Three deaths far below `--memory` stopped a sound view

**Found by.** The case `chance_deaths_stop_wide_view`.

**How it showed.** A worker of 8 GiB was killed three times at 250 MiB, and a view that made 10 kB of each row was stopped.

**Cause.** Any 32 MiB that were out of proportion to the input counted as a likely cause of death.

**Fix.** They do only if the stage has taken half of the memory that was left. Otherwise the rule of twelve deaths applies.

**Cost.** If the kernel kills workers far below `--memory`, the view that causes it takes twelve deaths to find, where it took three.

**Why twelve deaths still stop a sound view.** A process that gets SIGKILL leaves no word of who sent it. `early_deaths_never_stop_view` kills a worker whenever one view runs, and demands a stop within fifteen deaths.
`twelve_chance_deaths_stop_view` shows the leader the same, and demands none. No rule can pass both, as [1795](1795-four-known-issues-looked-at-again.md) says. Without a stop, one view could take all workers down for good, while a stop loses no row.

We also considered a checkpoint after every step once workers keep dying, so that only deaths within one step would add up. A view that really outgrows the machine would then save ever more state, until loading it killed the worker with no suspect at all.
