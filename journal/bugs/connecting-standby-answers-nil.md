# A connecting standby answered nil

**Found by** a model tester (KB193; leads/connecting-standby-answers-nil). `GET` and `TXN.OUTCOME` returned nil for 0.7 s of `standby start`.

**Cause.** Reads were refused only from `COPYING` on.

**Fix.** A shard refuses reads from its first control on, and the command sends that to all shards at once. The refusal is derived from the control and not stored, so replicas of two releases stay equal.

Before that, `start` stops the writes and checks that the cluster is empty. Reads must work then, because the cluster may have keys and stay an ordinary one. A write in that interval was told
"the cluster is a standby", which was not yet true, and is now told that the cluster is being checked. The script starts counting at the former message, so it depends on both changes.
The shards get the control within one round trip of each other, not atomically.

**Tests.** `StandbyTest.connectingStandbyRefusesReads` fails without the fix. The script showed the bug before it, and holds after it.
