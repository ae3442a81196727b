# Seeds with long absences

113,400 seeds had revealed neither [the erased tombstone](../bugs/erased-tombstone.md) nor [the unknown successor](../bugs/successor-quorum.md). Their servers return within seconds,
they lose one disk at a time, and their groups start with three voters.

`MoveSimulation` runs the negative seeds of `bin/simulate raft`. Groups start with one to three voters, and split and move continuously among seven servers. A member stops just as a
membership is appended, for up to 40 s. Servers crash during snapshots and starts, reboot, and get `trust-disk`. A third of the seeds restore one old disk, and a third erase any number.
`QuorumInvariant` fails as soon as the voting replicas that lack a membership's successor are a quorum of it.

| Fix removed | Failing of the seeds -120 to -1 |
|---|---|
| The kept tombstone | 0 at first; 1 once snapshots to the absent server's peers nearly always crashed |
| The successors' quorums | 4, before that change |

Runs with erased disks check only safety, because their groups may rightly stop. The first version restored the disk of a sole voter in 2 of 400 seeds, which no protocol survives.

Seed -1315 of `266b5f5a` does not converge. One old disk stopped a group of two voters whose learner had not recovered, [until that learner ceased to count as lost](../bugs/successor-quorum.md#a-new-learner-is-no-lost-disk).
