# Forgotten voters elected a second leader after `accept-loss`

**Found by** a model tester. Servers 4 and 5 had replaced 1 and 2 while 3 was down. `accept-loss` resumed from 3, which knew of neither. When they returned, they elected a leader on the lost log,
and made the accepted replicas delete themselves. Every write since the acceptance was lost. A single returning voter kept its lost log and stayed unready.

**Cause.** Log indexes repeat after a loss, and three places compared them across epochs. The longer lost log ignored its removal. Vote replies then gave it the new epoch's term, in which its own removals counted.

**Fix.**

- A removal from a later epoch than a replica's last entry applies whatever its index.
- A replica or tombstone does not answer a non-member that campaigns, leads or recovers in an earlier epoch, except with its removal. So a lost membership never gets a term of the new epoch.
- A request from before a tombstone's epoch creates no replica.
- A replica whose leader is from an earlier epoch than the map's asks the map's members whether it was removed.

**Wrong guess.** The first two seemed enough. But the voter that was removed first got an empty replica again from the other's vote request.
A second model tester then rebooted both voters, and a tombstone's recovery reply gave them the new term. Silencing only tombstones did not help, because live replicas sent it too.
Silencing all replicas stopped a group of empty ones in the simulator, so a replica without a membership still answers.
A recovering voter's `MembershipCheck` has no term, and created just such a replica on the drained survivor. It no longer replaces a tombstone from after a loss; the map does that if the server is a member again.

**What remains.** A quorum of the lost membership that is cut off from the others serves its own clients until the first contact. It has seen no fault, so it cannot know of the acceptance.
A server that runs 1.0.0 still answers with the new term.

**Test.** `QuorumLossTest.votersOfTheLostLogAreRemovedWhenTheyReturn` and `rebootedVotersOfTheLostLogDoNotGetTheNewTerm`, and `checks/bugs/recovery/tombstone-gives-term-to-lost-voters.py`.
