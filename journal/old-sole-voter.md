# An old disk revived a membership of one voter

**Found by** a model tester. A cluster had grown from one server to three. After a power loss, the first server started alone on a copy
from before the growth, served old values, and acknowledged writes that later vanished.

**Cause.** Recovery takes the members to ask from the disk that is in doubt. A sole voter has none, but could have added any server by itself.

**Fix.** A recovering sole voter asks every server of its map. The map on an old disk is old too, so it also waits until each of its `--seeds`
has answered, and merges their maps. `status` names the seeds that have not.

**Cost.** After a reboot, a cluster of one server waits for a seed that does not run, until `trust-disk` or a start without that seed.

**Tests.** `StaleMembershipTest.oldDiskOfASoleVoterWaitsForTheOtherServers`, and checks/bugs/storage/old-disk-of-grown-cluster.py for the seeds.

## Without another seed

A model tester repeated the loss with a first server whose `--seeds` named only itself. Two more rules apply to a cluster's only server whose sync counter gives no proof.

- It waits 5 s, so that a running member's message can reveal the growth.
- If its directory is a copy, it waits for such a message or for `trust-disk`. `membership` stores the change time of the empty file `copy-marker`, which no program
  can set. The copy gets a marker of its own once it has elected a leader. Growth deletes the marker, so a restore in place must create it again.

**Rejected.** Inode numbers are reused after a deletion, and JDK 17 reports no birth time on Linux.

**Cost.** A lone server starts 5 s later after a reboot. It needs `trust-disk` after a move to another machine, or after a `chown` or `chmod` of its files and a reboot.

**What remains.** Take two runs. In one, a lone server stops and its machine reboots. In the other, its volume is imaged at that point, the cluster grows, all servers stop,
and the first starts on the image. The server has the same disk, memory and options in both, and receives no message. So it serves in both or in neither.
Waiting for `trust-disk` after every reboot would be safe, but no lone server would then resume by itself after a power loss. That was rejected, and the image remains a known issue.
The same holds for a copy that 1.0.0 wrote, which has no marker. One other server in `--seeds` closes both cases.

**Tests.** `BootstrapperTest.copiedDirectoryIsDetectedUntilItHasElectedALeader`, `RebuildTest.loneServerWaitsForUnknownServersAfterAReboot` and `recovery/old-disk-of-sole-seed`.
`recovery/old-volume-of-sole-seed` is the expected failure; its control has running members.
