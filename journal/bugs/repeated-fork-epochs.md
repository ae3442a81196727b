# Two forks of one child had the same loss epochs

**Found by** a model tester's reading. A child accepts a loss of its own. Later it loses every copy, and its parent resumes from before the split and forks it again.
The second fork started in the parent's epoch, which could be at or below those of the first. The simulator showed two effects.

| Effect | Fix | Test |
|---|---|---|
| The map kept the first fork's term and members for good, because they won every merge. | An acceptance skips past the epochs of all shards in the map that may descend from the group. | `RepeatedForkTest` |
| A grandchild with two erased disks reported no loss. Its fork seemed to follow the second fork, so an erased disk counted as one that had only missed it. | A replica that was forked after a loss proves something only about descendants that list that same fork. | `MissedForkTest.repeatedForkProvesNothingAboutAGrandchildOfTheSameLossEpoch` |

The second fix needs no map, which may lack the grandchild at the acceptance.

**Wrong guess.** My first two scenarios for the grandchild passed without a fix, although the proof was false. The erased server had claimed an incarnation there, which revealed its loss.

**Cost.** A server that missed a split of such a child waits for every member if release 1.0.0 reports the fork point, which then lists no ancestors.
