# A leader repeated the read of a missing segment without end

- **Found by** a model tester, who deleted an older segment of a running leader. Its follower never caught up, and nothing was logged.
- **Cause.** A missing file was taken for a concurrent deletion, and the lookup was repeated without a limit.
- **Fix.** The log forgets a segment before it deletes the file. So a second lookup with the same position proves damage, which stops the
  server and quarantines its state.
- **Tests.** `ServerStorageTest.readOfAMissingSegmentIsFatal`, `checks/bugs/storage/missing-segment-stalls-follower.py`.
