# The packages of a shard

## Problem

At `3c7f0d9`, `core.shard` had 41 classes in one package, and 21 of them formed one cycle (`jdeps -v -filter:none`, top-level
classes). Every class could assign every field of a `ShardTransaction`. Three classes had their own checks after a load of keys.

Few references closed the cycle: three constants that were declared in the higher class (`LOCKS_LOST`, `REFUSAL_REASON`,
`MAX_DIRTY_BYTES`), and the transaction's set of the reader's `BlockedRead`s.

## Options

| Option | Result |
|---|---|
| The review's five packages | Not built. Its `commit` would have had the locks, admission and the commit protocol. |
| `ShardTransaction` in a package of its own, below `admission` and `locking` | Not built. Each field that only locking uses would have needed a public setter. |
| `ShardTransaction` in `locking`; `admission` sees only `LockOwner` and a `Host` | Chosen. Higher packages use methods, such as `startAttempt` and `setPrepare`. |
| `CallLoader` ends every pending load when the leadership ends | Not built, because redirects would be sent earlier, and the simulator could then not prove the change neutral. It would remove `DirectLocker.loadRefusals`. |

The order is `data`, `state`, `leader`, `admission`, `locking`, `commit`, and above them `recovery`, `read`, `drain` and `report`.
Each `package-info.java` states a job.

| | Before | After |
|---|---|---|
| Largest class cycle in `shard`, without `state` and `data` | 21 | 2 |
| Largest class cycle in `lock` | 8 | 5 |
| `LockService`, lines | 642 | 164; the largest part, `CallLocker`, has 358 |
| `ShardState` | 586 | 344 |
| `Voter` | 469 | 306 |
| `ContentionAdmission` | 448 | 194, and `PermitClient` 336 |

The five classes in `lock` are the nodes of intrusive lists, which link both ways so that a release needs no search. The four
in `state` are the stored formats, which refer to their upgrades. `LeaderContext` and `ShardEnvironment` have public final fields.

## Checks

Seeds from 1000, 300000, 600000, 800000 and 1000000000000, 40 of each, give identical coverage counts before and after each of
the three commits that split classes.

One change is deliberate, and those counts do not show it: a pin is checked for a resend and against the limit before its snapshot is
built. At the limit, a pin whose snapshot is also too old now gets `OVERLOADED`. A resent pin succeeds even if the retained snapshot was dropped
after the first copy pinned it.

## Wrong guesses

- A rename seemed unable to change a simulation. `KnotPart` to `DenseComponentPart` changed the counts from 600000 and 800000, because
  `MessageTriggers` drew message types from a list sorted by name. With only that name restored, the counts are identical.
- The first split compiled with a cycle between `commit` and `drain`, through one inlined string constant. `jdeps` found it.
- The script that renamed a shard's `floor` also renamed an add's floor in `Format1`, which is the clash that the rename removes.
