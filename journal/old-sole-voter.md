# An old disk revived a membership of one voter

**Found by** a model tester. A cluster had grown from one server to three. After a power loss, the first server started alone on a copy
from before the growth, served old values, and acknowledged writes that later vanished.

**Cause.** Recovery takes the members to ask from the disk that is in doubt. A sole voter has none, but could have added any server by itself.

**Fix.** A recovering sole voter asks every server of its map. The map on an old disk is old too, so it also waits until each of its `--seeds`
has answered, and merges their maps. `status` names the seeds that have not.

**Cost.** After a reboot, a cluster of one server waits for a seed that does not run, until `trust-disk` or a start without that seed.
A server without seeds knows no other server, so it cannot detect such a copy.

**Tests.** `StaleMembershipTest.oldDiskOfASoleVoterWaitsForTheOtherServers`, and checks/bugs/storage/old-disk-of-grown-cluster.py for the seeds.
