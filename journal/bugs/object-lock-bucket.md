# A bucket with Object Lock refused every upload

**Found by** a model tester, in release 1.2.0. The job failed at its header, with HTTP 400 from a mock of that rule. No real bucket was used.

**Cause.** Uploads had no checksum header.

**Fix.** Each has `Content-MD5`, and one that the store finds damaged is repeated.

**Cost.** One MD5 pass over each object, which was not measured.

**Tests.** `S3ObjectStoreTest.conditionalUploadHasAChecksumAndLeavesAnExistingObject`.

**Original script.** backup/object-lock-bucket-refused showed the bug before the fix, and holds after it.
