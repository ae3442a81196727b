# A waiting continuous backup displaced a restorable one

**Found by** a model tester (`backup/failover-starves-continuous-backup`), in the unreleased bound on a coordinator's heap.

**How it showed.** Two jobs ran and a third waited for memory. After a change of the placement leader the third ran, and the second saved nothing. No alert fired.

**Cause.** The jobs' threads raced for a semaphore. A job also released its permit during an outage.

**Fix.** The coordinator admits jobs in the order of the job table, and a job keeps its share until its thread ends. So every coordinator with the same heap runs the same jobs.

**Test.** `HeapBudgetTest.continuousBackupsBeyondTheBudgetWaitInTheirOrderUntilStoppedOrAnotherEnds` replaces the test of the semaphore. It cannot compile against the old code; the tester saw the script fail there.

**Open.** A restorable job still waits without an alert on a coordinator with a smaller heap, or after an upgrade with more jobs than the heap allows.
