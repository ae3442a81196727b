# Scans took memory without a bound

A model tester found two cases on server processes.

## Cause

- A pin copies the earlier value of every key that changed after its snapshot. Only the number of pins was limited, so 20 scans of an
  old snapshot exhausted the leader's heap.
- A retained snapshot copies each replaced value in the checkpoint's batch. Deleting 1,000 MiB of uncached values in one small
  transaction took 4 GiB of native memory.

## Fix

- A pin's size is computed before anything is copied, and charged to the memory budget until it closes. A scan for which there is no
  room gets `OVERLOADED`. The record that completes a retained snapshot has the same check.
- Beyond 6 MiB in a batch, values that are copied within the store are written separately, by checkpoints and by splits. They need no
  atomicity, because a replay copies the same values. Dropping the snapshot instead would have ended scans that can now continue.

The first version wrote only uncached values separately. The script held, but with five scans instead of two the peak was 5.4 GiB: a
third of the values were cached, and went to the heap and into the batch.

## Cost

Each pin makes one more pass over the versions after its snapshot. A scan whose changed values would take the use above 40% of the budget
needs a new snapshot, even on an idle server. The first version ranked each pin by its own size, and a model tester filled the budget with
1,900 small ones, so that every write was refused.

## Tests

`RetainedMemoryTest` and `RetainedValuesTest` fail without the fixes. `checks/bugs/core/scan-pins-exhaust-heap.py` and
`delete-during-scan-native-memory.py` show them on processes.
