# Fences and expiry cutoffs exhausted the heaps of all replicas

A model tester found both on server processes, with keys of 4,000 bytes and no fault.

## Cause

- Each refused commit logged a fence with its whole message, which names the key. Every replica keeps and checkpoints fences for up to 33 s.
- Each cutoff listed up to 64 locked keys, and followers kept 4,096 separately decoded copies.

## Fix

- A fence has a message of at most 80 characters. The first vote still has the whole one; a repeated vote has only the code.
- The history shares one copy of each locked value. Beyond 1 MiB of distinct keys it keeps only the required 5 s.
- From cluster version 2, a logged cutoff omits a list that equals the previous one. Each read of a due key used to log 256 KiB.
  Limiting the rate of such cutoffs would have made expiry late.

## Tests

`RetainedMemoryTest` and `ExpiryHistoryTest` fail without the fixes. `checks/bugs/core/refusal-fences-exhaust-heap.py` and
`expiry-history-exhausts-heap.py` show them on processes.
