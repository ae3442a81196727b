# The last copy was deleted, or not used

[A cluster epoch](../decisions/cluster-epoch.md) has since replaced the mechanisms of this entry.

**Found by** a model tester. All members of a shard lost their disks, and a server that had missed its removal returned with a copy. The orphan timer deleted
it while `accept-loss` offered it, and `--shards` then resumed the shard empty. If that server had missed a split too, the child was listed without a copy.

**Causes.** The map and tombstones prove a removal, but not that another copy exists. Only members were asked for a copy. `--shards` accepted whatever loss it found.

**Fix.**

- A replica with data is deleted only by the `Removed` of a member that has a state and a leader. An orphan asks the map's members for it.
- `CopySearch` asks every server before any loss is listed. A former member's log counts like a member's. A group whose keys are in an unsplit parent
  is not listed until that parent has [resolved its split](surviving-child.md).
- A copy can be so old that the newest voters are no quorum of its membership. Its server then appends a membership of those voters, in the first
  term of the new epoch. Only the best log does so, and only while it is unchanged, so there is one such entry. This also resumes a voter that missed the replacement of both its peers.
- A stale survivor told an empty new voter that it was removed. A removal no longer counts if a newer map lists the server.
- Resuming empty needs `--empty-shards`. An acceptance is withdrawn if the best log is lost before the group resumes.

**Rejected.** If each accepting server appended the membership, different maps could give different entries at one position.

**Cost.** A loss is listed 2 s later if a server is down. A removed copy stays until its group has a leader.

This left two gaps, which [grown-loss.md](grown-loss.md) and [retained-copies.md](retained-copies.md) closed.

**Tests.** `StaleSurvivorTest` and `SurvivingChildTest.childDoesNotResumeEmptyWhileAFormerMemberHasItsKeys`.
