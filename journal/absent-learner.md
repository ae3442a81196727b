# After a power loss, a group waited for a dead learner

**Found by** a model tester. All three voters were back, and each reported that the learner had not answered.

**Cause.** Recovery asks learners because one may hold its own promotion, and with it the votes and acknowledgements that this disk has forgotten.

**Fix.** A voter finishes without silent learners if all of these hold:

1. Every voter of every known membership has answered.
2. The silent learners, this server and the lost disks are no quorum of any known membership or of a successor.
3. The highest term has an entry in the best log.
4. The cluster version is at least 2.

**Why no acknowledged commit can be lost.** By 2, any commit under the promotion has reached another intact voter, which would have reported that
membership. So none exists yet, and the best log has every commit. Two ways remain for the learner to use a forgotten reply later.

- *It already leads.* By 2, an intact voter has its term. By 3, a leader without the promotion was elected in a later term. That election
  either had no vote of this server, so that both other voters now refuse the learner, or had its vote, so that its log then lacked the learner's entries.
- *It is a candidate with this server's old vote.* By 2, it needs the vote of an intact voter, which has synced the new incarnation. The vote reply
  carries it, and the learner discards the old vote before it counts the new one. Release 1.0.0 sends no such records, hence 4.

**Wrong guess.** Conditions 1 and 2 alone allow both of those cases.

**Limit.** A power loss during an election fails condition 3, and the group waits for the learner or for `trust-disk`.

**Tests.** `AbsentLearnerTest` has the power loss, and a case for each of the conditions 2 to 4 and for the old vote.
