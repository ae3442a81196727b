# One snapshot read blocked the loops of all three replicas

A model tester found it on server processes. A read-only transaction waited for 100,000 adds to a counter, and then named it
100,000 times in one read. No server answered for a minute.

## Cause

A read at a snapshot visits every later version of its key, on the loop, and did so for each occurrence. The coordinator resent the
call to each new leader. The list of prepared writers, and the copy of a value for `EXISTS`, were also made once per occurrence.

## Fix

- A call visits a key's long history once, and lists its writers once.
- A loop may visit a million versions per tick. Beyond that, reads with long histories wait, and others are served.
- A read that needs only the start of a value copies only that, with or without locks.

A later model tester blocked the loops for 7 s with twelve scans of an old snapshot: each pin examines every later version of its loop.
Pins now share the same budget, so such scans take longer instead.

One read can still visit every cached version once, which `--cache-mb` bounds.

## Tests

`OldSnapshotReadTest` counts the visited versions. `checks/bugs/core/repeated-key-read-blocks-loops.py` shows it on processes.
