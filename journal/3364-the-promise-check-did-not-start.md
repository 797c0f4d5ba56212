# 3364: The promise check did not start as its README shows it

**Found by** a review of the tests at f4be3051.

**How it showed.** `audit/promises/check.py` ended with `ModuleNotFoundError`, unless the shell had sourced `scripts/tools`. Python then exits with 1, which `fails_in` took for a breach. So `promises.slow_worker_is_relieved_late` stood whatever the product did.

**Fix.** The check puts `.tools/python` on its path itself. `fails_in` says "could not run" if the checker has printed a traceback.

The list of promises now has all 188, each in its strongest wording. P37 is judged by 2 s and no longer by 5 s, and P98 has lost its extra half second.

**Test.** `scripts/test` starts the check without `PYTHONPATH`.
