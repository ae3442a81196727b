# An empty replica of a lost child kept its server unready

**Found by** seed 500031001182. A split had just committed when both disks that had it were lost. One of them had sent a vote request for the child.

**Cause.** That request created an empty replica on the other server's new disk. No map ever got the child, so the parent kept its slots, and the replica
recovered for ever. No key was unavailable, but `/ready` fails for any recovering replica.

**Fix.** A server reports a replica only if its own log, its map or another server's state shows that the group exists.

**Rejected.** Deleting the replica would drop the incarnation that it has claimed, and a server with the child may still return.

**Cost.** The replica stays, and polls its sender once a second.

**Test.** `UnknownGroupTest`.
