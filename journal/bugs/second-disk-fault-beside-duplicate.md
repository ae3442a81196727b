# The replication simulator lost a second disk while a duplicate process was unsettled

`bin/simulate raft --seed 77042045` ended with a stopped group at `2ac0786e`. The product was right, and the fault schedule was wrong.

A duplicate of server 1 claimed its identity, acknowledged entry 43 of term 11, and was retired. The original had another entry 43, so its disk was old.
The simulator allows the next disk fault once the group has converged, and it judged that by the leader's view of its followers. That view rested on the
duplicate's acknowledgement. So server 2 got an old disk 23 ms later, and a group with two old disks must stop.

The schedule now also requires every member's own process to be in the leader's term. No check of the product changed. A process that is replaced within one
term, and has the whole log, still counts as settled until it is told. The exact test needs the members' recorded incarnations, which no status shows.

Over 150 seeds, the run has 1,493 lost disks and 140 duplicates, against 1,477 and 139 before.
