# One 503 during a stop lost the last commits of a backup

**Found by** a model tester, in release 1.2.0. The job failed with `the job was stopped`, without an acknowledged commit.

**Cause.** A stopped job repeated no request.

**Fix.** A continuous one repeats them for 30 s. Its message then has the store's error and the last saved time.

**Cost.** A stop during an outage of the store takes 30 s.

**Tests.** `S3ObjectStoreTest.stoppedJobRepeatsAnUploadUntilItsTimeoutAndThenNamesTheCause`.

**Original script.** backup/stop-fails-on-one-slowdown showed the bug before the fix, and holds after it.
