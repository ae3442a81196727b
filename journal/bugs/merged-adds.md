# Overflow of merged adds

A model tester pipelined `ADD k 1` and `ADD k -1` on 2^63-1, and got `+OK` twice. `ADD k 9223372036854775807 ADD k 1` on -(2^63-1) was
declined for an overflow, although its result is 1. A crossed floor named an `ADDMIN` that the client had never sent.

**Cause.** `WriteBuffer` replaced the adds to one key by their sum.

**Fix.**

- `MergedAdd` also yields one condition for its least and its greatest partial sum, if those are beyond the final one.
- A condition makes an add's lock exclusive, and a credit with a fee is common on a hot key. So the coordinator omits the conditions of small
  sums. A shard whose committed value is 2^62 or more in magnitude withdraws that attempt, and the next has them.
- Deltas without an int64 sum stay separate writes. The coordinator locks and reads that key, and commits the result as a put.
- A crossed floor is reported with the add that has the strictest one.

**Pending adds.** At first the shard tested only the committed value. Beside another transaction's undecided add of over 2^61, the commits could
take an order in which a partial sum overflows. The shard now withdraws whichever of the two comes second, and its next attempt locks the key exclusively.

**Cost.** The conditions at first counted toward the limits, so a transaction that 1.0.0 accepted got `ERR`. They no longer do. Two conditions for
each of 100,000 keys would not fit in a frame, so one add checks both sums: its delta the greatest, and its floor the least. A coordinator of 1.0.0 locks such a
key exclusively for a newer Java client, and refuses unmerged adds with `ERR`.

**Test.** `MergedAddsTest`.
