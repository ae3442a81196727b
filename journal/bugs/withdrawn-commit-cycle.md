# A withdrawn commit hid its deadlock

**Found by** a model tester. A payment held `customer` and committed adds to `merchant` and `fee`. A refund held
`merchant` and requested `customer`. An idle transaction held `fee`. Both members got `LOCK_TIMEOUT` after 10 s.

**Cause.** A withdrawn commit waits for one key alone, so its edge to the refund was in no lock table. The later rounds
of a large read, a counter's stripes, the bulk queue and a commit that is held back for a silent shard hid edges too.

**Fix.** Every pending request lists the locks that it has yet to request. The coordinator announces these intents, and the
shards keep them beside the queues, where only shortcuts and validation see them. The announcement is an ignorable
component, so it works before an upgrade is finalized.

**Rejected designs,** none of which was built:

- Starting the last attempt once the commit blocks another. Two withdrawn commits that both wait for third keys block nobody.
- Starting it after a timeout. Every payment to a stalled merchant would then keep its add on the fee account.
- Cancelling the commit's locking read in favour of the last attempt. A shard that had granted the home key of a striped
  counter would then accept a put although the stripes were never locked.

**Cost.** A lock holder with intents that has waited 100 ms sends one entry per shard every 200 ms. `Lock` has two more fields.

**Tests.** `UnqueuedWaitTest` has a cycle through each of these waits; all failed before the fix. The oracle's
`RequestCycleChecker` builds its graph from requests and grants, and `OracleTest.droppedIntentsLeaveACycleOfRequests` shows
that it finds this bug while the checks of the lock tables pass.

## Cycles that the first fix left

The new check found these in `--large` seeds. Each has a case in `UnqueuedWaitTest`.

| Cause | Fix |
|---|---|
| An intent named a stripe that had been merged, while the other member held the home key. | A commit's intents name home keys. |
| A last attempt added to a missing stripe, and was refused only once it had all its other locks. | It is withdrawn at once. |
| Upgrades were paired in queue order, and with intents of ended transactions. A random partner was often a victim itself. | They are sorted by age, and each is also paired with the oldest. |

The check itself was wrong twice: it counted a lock that a split had taken away as held, and a granted key as still requested.

A model tester found one more: a withdrawn debit had to wait for another pending debit, but its intent counted as compatible
with that add. An intent now carries its delta and floor, and escrow decides its mode.
