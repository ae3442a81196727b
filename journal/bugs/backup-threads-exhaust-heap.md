# A backup with 32 threads made all servers exit

**Found by** a model tester, in release 1.2.0. With heaps of 512 MiB and a second for each upload, all three servers exited, and again after each restart.

**Cause.** Each thread holds three copies of an 8 MiB object, and nothing bounded their sum over threads, tasks and jobs.

**Fix.** `HeapBudget` has one fair semaphore for a server, with a permit for each 40 MiB of a quarter of the heap. Each range of an export, a verification or a load takes one. `--threads` only lowers that.

**Not chosen.** Counting bytes would admit more threads for small ranges, but a thread that waits for more while it holds some can deadlock.

**Cost.** A server with 1,536 MiB runs 9 threads at most. The default for one job is below the bound at every heap size.

**Tests.** `HeapBudgetTest`.

**Original script.** backup/threads-exhaust-server-heap showed the bug before the fix, and holds after it.
