# A listing without its body counted as empty

**Found by** a model tester, in release 1.2.0. A continuous job failed, and reported an intact backup as incomplete.

**Cause.** The SDK reads an empty body as a page without objects, and a 404 without its body counted as a refusal.

**Fix.** Both are repeated. Each page is a request of its own, so a failure no longer restarts a listing.

**Cost.** None.

**Tests.** `S3ObjectStoreTest.repliesWithoutTheirBodiesAreRepeated`.

**Original script.** backup/truncated-listing-fails-job showed the bug before the fix, and holds after it.
