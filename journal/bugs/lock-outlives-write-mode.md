# A lock from before a restore or a standby's start committed over the loaded value (KB188)

**Found by** model testers: `backup/lock-outlives-restore` and `leads/lock-outlives-standby-start`. A transaction read nil, a restore loaded 1,000, and the transaction then wrote 10.
`standby/lock-wait-delays-promotion` (part of KB217) has the same cause.

**Cause.** Loads and rounds take no locks. A restricted write mode refused only new calls, and waited only for prepares that write its keys. It overlooked three kinds of pending work:
unprepared holders, queued calls, and prepares that have only read such a key. The last would commit to other keys after the load, on a value from before it.

**Rule.** A shard confirms a restricted mode only once every transaction that held or awaited one of its keys has ended. `LockDrain` fails the unprepared ones when the mode is proposed, and asks the other
participants of the prepared ones to refuse them. It repeats that every 250 ms, because a withdrawn prepare keeps its read locks. A split uses the same class.
That replaces the split's own loop, the scan of all prepares at each tick, and the second check of the mode when a queued commit gets its locks.

| Rejected | Why |
|---|---|
| Loads take locks | One idle holder would delay a restore by 30 s, and a standby's rounds would need the lock table |
| A mode counter that a commit compares | It would abort the holders of other prefixes too, and leave the queued calls that delay a fence |

**Cost.** One pass over the leader's transactions for each change of mode. A fence now also ends readers that hold locks, with `UNAVAILABLE`.

**Tests.** Four cases of `WriteModeTest` fail without it. The three scripts hold; in the third, both clusters refused writes for 0.2 s instead of 7.
