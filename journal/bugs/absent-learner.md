# After a power loss, a group waited for a dead learner

**Found by** a model tester. All three voters were back, and each reported that the learner had not answered.

**Cause.** Recovery asks learners because one may hold its own promotion, and with it the votes and acknowledgements that this disk has forgotten.

**Fix.** A voter finishes without silent learners if all of these hold:

1. Every voter of every known membership has answered.
2. The silent learners, this server and the lost disks are no quorum of any known membership or of a successor.
3. No voter has voted for a learner in a term after that of the best log's last entry.
4. The cluster version is at least 2.

**Why no acknowledged commit can be lost.** By 2, any commit under the promotion has reached another intact voter, which would have reported that
membership. So none exists yet, and the best log has every commit. Two ways remain for the learner to use a forgotten reply later.

- *It already leads.* By 2, an intact voter has voted for it, and reports that term. By 3, a leader without the promotion was elected in a later term. That election
  either had no vote of this server, so that both other voters now refuse the learner, or had its vote, so that its log then lacked the learner's entries.
- *It is a candidate with this server's old vote.* By 2, it needs the vote of an intact voter, which has synced the new incarnation. The vote reply
  carries it, and the learner discards the old vote before it counts the new one. Release 1.0.0 sends no such records, hence 4.

**Wrong guess.** Conditions 1 and 2 alone allow both of those cases.

**Failed attempt.** Condition 3 first required an entry of the highest term. A model tester showed that a power loss during any election then blocked the group.
A voter now stores, with its vote, the last term in which it voted for a candidate outside its committed voters. A recovering replica adopts the highest
reported one, because its own disk may have forgotten such a vote.

**Limit.** The group waits for a learner that has had a vote since the last entry, because it may lead. Before `upgrade finalize`, a [promotion barrier](promotion-barrier.md) replaces conditions 3 and 4.

**Tests.** `AbsentLearnerTest` has the power loss, with and without an election, and a case for each of the conditions 2 to 4 and for the old vote.
