# 2201: A command died of a segmentation fault as it exited

**How it showed.** Once, in the cluster tests beside other load, `freshet token create` died of `SIGSEGV`. The kernel's log put the fault in glibc's `pthread_detach`.

**Cause.** A runtime that shuts down without waiting tells its threads to end, and then detaches them. glibc marks a thread as detached, and then reads its descriptor once more, which is on the thread's stack (glibc's bug 19951).
If the caller is preempted in between, the thread ends and its stack is unmapped. That needs over 40 MiB of stacks, which a command has on a machine of 32 cores. A gateway that shuts down has them too.

We confirmed it with a preloaded library that pauses `pthread_detach` at that instruction and makes threads slow to end. The old build then died in 8 of 20 runs, and the new one in none.

**Fix.** `BackgroundRuntime` holds a lock while it detaches its threads, and each thread takes that lock before it ends. It replaces all three places that shut a runtime down in that way.

**Test.** `command_segfaults_as_it_exits`, in `limits/src/runtime.rs`, checks that no thread ends while the runtime shuts down.

**Cost.** None.
