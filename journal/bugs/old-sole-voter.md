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

**Tests.** `BootstrapperTest.copiedDirectoryIsDetectedUntilItHasElectedALeader`, `RebuildTest.loneServerWaitsForUnknownServersAfterAReboot` and `recovery/old-disk-of-sole-seed`.

## An image of the volume

An image keeps change times, and a copy that 1.0.0 wrote has no marker. This was first called unfixable, because the server has the same disk, memory and options as a lone one after a reboot.
But a machine has more than one directory.

**Fix.** When a cluster that one server founded grows, that server creates `grown-CLUSTER` in the user's state directory. With that file, a data directory of one server counts as a copy.
A missing file proves nothing, so a lone server still restarts by itself, also in a container. The file follows the saved map, so a crash between them cannot block the current directory.

A model tester then rolled the volume back without a reboot. The disk was provably old, and `accept-loss` offered to resume from it while two intact voters were down. With the file, it now lists nothing
until another server answers. `GrowthTest.oldDiskOfALoneServerIsNoLossIfTheClusterHasGrown` shows that.

**Rejected.** Requiring a file, or an unchanged `/etc/machine-id`, would stop a lone server whose container or machine is replaced automatically.

**Tests.** `BootstrapperTest.directoryFromBeforeTheGrowthIsACopyUntilItHasElectedALeader` and `recovery/old-volume-of-sole-seed`.

## The diverged server destroyed the others' data

**Found by** running the remaining case further. When servers 2 and 3 returned, server 1 told them that they were removed, with the higher commit index of its own log. Both deleted the only current copies.

**Fix.** A cluster's only server handles no message of an unknown server except its map. If that map has another placement voter, while the local log has none and may have committed
without proof, the logs have diverged. The server marks its state as damaged, saves that map and exits. Its next start quarantines the state and recovers like an empty disk.
So the cluster keeps everything that it acknowledged, and the diverged writes stay in `damaged-N`.

**Rejected.** Comparing logs fails, because both can have the same term and index. Repairing in place would delete the diverged writes.

**Cost.** An old copy that never served after the growth causes that exit too, if the lone server had rebooted before the copy was made.

**Tests.** `GrowthTest.serverThatHasRunAloneOnAnOldImageStopsAtTheFirstContact` and `recovery/diverged-sole-seed`.

## No message led to the growth record

**Found by** a model tester. All disks were lost, and the first server started on an image from before the growth. `accept-loss` listed nothing, and nothing said why.

**Cause.** The record must block `accept-loss`, because the image's map names none of the servers that could have later commits. Only the manual said how to lift that.

**Fix.** The server logs the record's path. The shard's reason, in `status` and `/ready`, gives the steps and their condition. When `accept-loss` has no loss to list, it prints each unavailable shard's reason.

**Rejected.** Listing the loss at once would let an operator accept it while the other servers are merely down.

**Test.** `recovery/growth-record-blocks-accept-loss` follows the messages.

## An image from during the growth

**Found by** a model tester. The image's map had servers 1 and 2, but 1 was still the only voter. The later voters 3 and 4 were down. Server 1 served old values, and its forked log deleted an intact replica.

**Cause.** Server 2 had no replica, and its empty reply completed the poll, although its map listed the later voters. Every other protection applied only to a map of one server.

**Fix.** A sole voter counts a server's reply only once it has merged that server's map. That map can be old too, so the growth record also holds the map version of the latest join,
and a sole voter waits for a map of that version.

**Rejected.** Recording the highest server id fails, because a removed server leaves the map.

**Tests.** `GrowthTest.imageFromDuringTheGrowthWaitsForTheLaterVoters`, `BootstrapperTest.versionOfTheLatestJoinOutlivesAnImageFromDuringTheGrowth` and `recovery/old-disk-from-during-growth`.
The first has an expected failure: without the record, and with only servers whose maps are as old, the argument below applies. That divergence is not detected, so the forked log can replace the others.

## What remains

Take two runs. In one, a lone server stops, and starts again after a reboot or on another machine. In the other, it is imaged at that stop, the cluster grows, and the image starts on a machine
that has no record of the growth: the whole machine was restored, or it is another one. No member reaches it. Every file, option and message that the server can read is the same in both runs,
so it serves in both or in neither. A lone server must resume after a power loss, so it serves. If it also grows before the first contact, its server ids collide with the others', and the divergence is not detected.

A file copy that 1.0.0 wrote, on such a machine, has the same bytes as a lone server's directory that is copied for an upgrade. That must open as it is, which `FormatVersionTest` checks.
One other server in `--seeds` closes both cases. `recovery/old-machine-of-sole-seed` is the expected failure.

## Superseded

The argument above assumes that a lone server may grow. [no-sole-voter.md](../decisions/no-sole-voter.md) drops that assumption, and deletes every mechanism and test of this entry.
