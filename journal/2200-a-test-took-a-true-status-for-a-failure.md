# 2200: A test took a true status for a failure

**How it showed.** `the_examples_print_what_the_pages_show` failed once beside eight compilers. `freshet status` had exited with 1, and said `unavailable` and "the log can't be written".

**Cause.** The test was wrong. A leader that has had no entry written for a second says so, and on a disk that is this busy that is true now and then. The test ran the command before each example, only to learn the sealed epoch, and demanded that it succeed.
`a_first_session` made the same demand.

**Fix.** Both ask again while the status names that one cause. Any other failure of the command still fails the test, and so does a stall that does not end. The examples' output is compared as before.

**Cost.** None.
