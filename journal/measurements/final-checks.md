# The checks of version 1.0.0

## 100,000 seeds on `3c7f0d9`

Sixteen batches of 6,250 covered every seed range, and took 27 core-hours. Three seeds failed. None gave a wrong answer.

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 7850829 | Two locking reads were never answered, and their transactions kept their locks until the idle timeout. | A restarted server got no clock reading for 36 s. It defers shard messages meanwhile, and drops those beyond 1,024. Peers resend theirs, but a client does not resend a direct lock. With a queue of a million and no other change, the seed passes. | The server refuses the direct lock at once, and the client asks its coordinator. |
| 7254491 | Two decisions circulated 400,000 times in the last 42 s, and stalled a server. | It looked like a forwarding loop of the product. But `AttemptFaults` sends a copy of each decision to earlier leaders; they forward it once, and the fault took that for a new decision. | The fault copies each decision once. |
| 7604847 | `NoSuchElementException` in the harness | The map listed a joined server whose process had not started, and a client dialled it. | The harness refuses that connection. |

## The other simulations, after the restructuring

500 new oracle seeds from 9,000,000 passed. Of 15,000 replication seeds from there, 9000181 failed in the harness. A server stopped,
correctly, as replaced by its duplicate while `loseQuorumOfDisks` waited for its commit. Both then scheduled its restart, and the
second found it running. The fault now restarts only a server that it has stopped itself.

2,000 more oracle seeds and 50 `counters` seeds passed. Two of 20 `--large --wide` oracle seeds did not finish, which led to
[permits by key count](../decisions/wide-admission.md).

## 95,000 seeds on `b7e8f35`

The run was stopped before its last three batches ended. Five seeds failed, four of them in the range of accepted losses, where the first
run's 6,250 had none. This entry covers three; 500007013696 left a shard stopped, and 7612585 was a fault of the harness.

**Seeds 500007011725, 500007013133 and 500007015357 lost an acknowledged credit after `accept-loss`.** In the first, which was traced:

1. The surviving replica of a counter's home shard has the prepare of a merge, but not its outcome.
2. The merge commits, and a later restripe creates the stripes again. The other two disks are lost.
3. The resumed leader still lists the stripes, because the merge is in doubt, and leases them to the coordinators.
4. Recovery commits the merge, so the counter is plain. The new stripes exist, and accept credits that no read includes.

The lease assumed that a merge deletes the stripes whenever the home key drops them, so that a stale hint is refused. A loss breaks
that for any merge that was prepared before it, also if a stripe's shard is the one that loses its disks. The rule is now that a leader
leases only the stripes that it keeps under every outcome of its prepared writes. Earlier leases end within the delay of `accept-loss`.

In all three seeds, the first difference with the fix is the missing hint. The scripted test loses five credits without it.
The loss scenario alone, in the 30,000 striped seeds among 60,000 from 500008000000, fails 8 seeds without the fix and none with it.

## 100,000 seeds on `470dc38`

One failed, with a stopped shard. In 500007080584 an accepted loss had removed a split. A restored prepare delayed its repetition, and
meanwhile the parent prepared a transaction whose other participant was the lost child. That one had no key in the child's slots. But
the leadership moved, and a new leader assumes that a restored prepare has read locks on every slot. So the split waited for the prepare,
and the prepare for the child's vote. A parent now refuses such a prepare. The scripted test fails without that.

By reading, the same wait remains possible if the parent prepares the transaction before its own map has the child. No seed has reached that.

Five of the nine failed seeds of these three runs are accepted losses, which are a sixteenth of the seeds. That is the least settled part.

## 113,400 seeds on `992bbd1`

Three fail, and none is fixed. 500007013696 fails again too, because [its fix was reverted](../bugs/surviving-child.md#why-it-was-reverted).

| Seed | What the trace shows |
|---|---|
| 7813034 | Server 1 recovers on an old disk as incarnation 2. An earlier process's claim of incarnation 3 arrives 0.6 s later, and the running process exits as replaced. Confirming a claim in a second round trip might prevent that. |
| 500007070492 | After a drain, a split and an accepted loss, two members wait for a snapshot and the third cannot win an election. It resembles the surviving child; the cause is not traced. |
| 500007064155 | After an accepted loss, group 1 has a leader, but only two servers list a replica of it. The cause is not traced. |

## Other checks

- `.ci/run` passed on `992bbd1` from a new clone in 5 min 29 s, on 27 cores.
- On `470dc38`, both README commands passed from a new clone with an empty Maven repository, on 2 cores.
- The [last run on real machines](promise-check.md) failed `LOCK_TIMEOUT`, because pipelined commands inherit an error. The manual now says so.
  Neither the product nor the rule was changed, and the run was not repeated.
