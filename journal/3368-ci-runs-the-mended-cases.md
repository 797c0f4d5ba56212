# 3368: CI runs the cases of mended bugs

## The problem

Six cases that passed at ee39a249 failed at f4be3051, and nobody had noticed, since CI ran only the cases that were expected to fail.

## What was measured

- The 313 older cases of the classes `stops`, `loss`, `wrong` and `security` ran on f4be3051 with one core for each. 311 were gone. `chance_deaths_stop_view` could not be set up, since the gateway now refuses its `INSERT` for memory. It sends the same rows as one batch, and is gone. `two_tokens_take_all_turns` judges speed.
- Of the older cases of `hang` and `promise`, 188 ran on two crowded cores before the run was ended. Beside the known issues, eight stood or could not run that are not listed as open, most of them on limits of time. That run says little about the product, and shows that these classes need idle cores.
- With 22 at once on 32 cores, 441 mended cases took four minutes, and all passed.

## The decision

`scripts/test` runs the four worst classes, and those newer cases of the other two that judge no speed. It fails if one stands or can't run, and tries none twice. `audit/cases/run rest` has the others.

A case is open exactly if the known issues name it, so the two lists can't differ.

Five cases of the worst classes are apart although they need no other binary. Three judge speed. Two have set-ups that need idle cores:

- `resumed_subscriber_misses_rows` waits 30 s for a costly fork. On crowded cores that ran out in six of six runs, both at f4be3051 and with the fix.
- `fault_between_steps_changes_answer` took 95 and 155 s, and 126 s at f4be3051. Once, under a load average of 40, its cluster was still `recovering` after 180 s. That was not traced.

## Not done

Five of the six cases that had come back are now named among the known issues, and are not mended. CI ran no scenario of the promise check at first. It now runs six short ones, and leaves their limits of time unjudged.
