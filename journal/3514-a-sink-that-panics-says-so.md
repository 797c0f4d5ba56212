# 3514: A sink that panics says so

## Found by
The review of f4be3051's code. No input is known that makes a sink panic.

## Cause
The supervisor started a finished task again, and the task's problems ended with it. So the sink was `running`.

## Fix
The panic's message is the sink's problem until it has sent a later epoch.

## Cost
None.

## Test
It is tested by `a_sink_that_panics_has_a_problem_until_it_gets_further`, which runs the new loop on a task of its own.
