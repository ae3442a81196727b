# An exclusion record outlived `trust-disk`

A model tester found it in 1.2.0. After `trust-disk` had released a record's author, one empty disk lost an acknowledged payment, two servers led one term, and the replicas
differed for good (`leads/bypassed-holder-loses-commits`). Four more scripts showed records that stopped shards with an intact majority: `replication/released-record-outlives-holder`,
`trust-disk-forgotten-at-restart`, `witness-reboot-after-holder` and `clean-stop-without-crash-evidence`.

**Cause.** The command released the record only in the author's memory. The holder still listed it, so the empty author recovered from the holder alone, and forgot its vote.

**Fix.** [The records are removed](../decisions/recovery-needs-all-voters.md), and [those of 1.2.0 are revoked](../decisions/exclusion-records-in-upgrade.md). The only effect
of `trust-disk` on a replica is then a finished recovery, which is stored. [Two leaders in one term stop the shard](../decisions/conflicting-leaders.md).

**Tests.** `OutageRecoveryTest`, `ExclusionUpgradeTest` and `ConflictingLeadersTest`. The original scripts wait for a record, so their set-up now fails. Without that wait, four of them hold.
`clean-stop-without-crash-evidence` requires that a reboot during an outage needs no operator, which is no longer promised.
`checks/bugs/upgrade/exclusion-record-of-old-release.py` has the first one's faults and assertions: with an upgraded author, an upgraded holder, and only the new release.
