# Set-ups that failed by chance

Model reviewers listed these tests after failed CI runs. No limit, fault or verdict has changed.

## `operator/joint_membership_never_repaired` tried up to eight clusters

It missed its state in about one of six. The first guess was the planner's stale map, but one miss followed that fix. Its servers' logs were overwritten by the next attempt.

The probable cause is the script's own detection. It read the logs 3 s after the kill, then ran `status`, and had 3 s for both. Placement logs the repair about 3.5 s after the kill, and ends
the joint membership at once. So a slow `status` saw nothing, and no time remained to read the logs again. The script now polls for 30 s, and has one attempt.

It reached the state in 3 of 3 whole runs, and in 9 of 9 runs of its set-up with three copies on three CPUs. Each of those nine logged the repair, and detected it 5.1 to 7.2 s after the kill.

## `KeyFilterTest.storeForgetsDeletedKeys...` timed out

The test writes until the filter has been rebuilt. It appended ascending keys to one slot at full speed, and the rebuild's scan, which sleeps three quarters of its time, has no snapshot.
So the scan could follow the writer without an end. The keys now descend.

| Cluster version | Ascending | Descending |
|---|---|---|
| 3, 12 runs each | 1.8 to 6.6 s | 0.8 to 3.5 s |
| 2, as in the failure, 4 runs each | 2.3 to 5.0 s, and once over 20 s | 0.9 to 1.5 s |

The scan's position was not traced. The product is unchanged: the writer needs about a million new keys a second in one slot, and a late rebuild only adds false positives.

## Five scripts raced the end of a command

They polled for a backup's or restore's first output, and then signalled it. The command lasts about a second, and could end while the script had no CPU. They now use `pause_when` and `kill_when`,
which let it run only in steps: `backup-of-half-restored-cluster`, `copied-partial-shares-lease`, `copy-ends-lease-of-first-run`, `resume-refused-during-prefix-restore` and `rotated-file-publishes-other-backup`.
None is known to have failed.

## Five scripts depended on the balancer

It also moves leaders away from a server that seems slow, as on a shared CPU, which aborts open transactions. Of the scripts that name a leader or start a `ProcessCluster` with balancing, these hold locks or rely on the leader,
and now run without it: `core/expiry-late-after-locked-keys`, `deadlock/sigterm-drain-cycle`, `operator/sigterm_aborts_open_transactions`, `outcomes/command-outlives-java-record` and `outcomes/short-pause-reorders-commits`.
Scripts that hold locks on a `LocalCluster` and name no leader were not examined. They start only once the leaderships are even.

## Unchanged

| Test | Finding |
|---|---|
| `history-replay` | See [the starting server](commands-at-a-starting-server.md). Its failure with 1,379 ms also predates the loading of classes before the start. |
| `recovery/independent-epochs-refuse-each-other` | [Fixed in `accept-loss`](slow-server-fails-accept-loss.md) |
| `RestoreProcessTest.resumeTolerates...` | It was deleted with its mechanism, in `fcc0b1f8`. |
| `deadlock/wide-request-storm` | In one full CI run, the slowest payment took 0.1 s, of 4 s, and the longest deadlock 0.4 s, of 3 s. The warm-up round, which does not count, had 1.9 s. No host with steal time was tried. |
| `recovery/erased-tombstone-*` | In the five interrupted moves of one full CI run, the cancellation arrived 0.1 to 0.3 s after the move's start, and the next plan came after 2.4 s or more. The race remains, with that margin. Holding the snapshot by a blocked link would also hold the placement group's move, which comes first. |
| Waits for a log line | Each that a set-up needs has a timeout and fails the set-up. A changed text fails every run, so they were not rewritten. |
| Ignored exit codes | `LocalCluster.run_command` checks them. A search of all scripts' syntax trees found no discarded result of another `run_command`. The discarded `wait` results follow a signal, or precede a check of the command's effect. |
| A server that never listened, in two of seven runs of a tester's script | Not established, since no log remains. It would follow from a base port above 32767, which an outgoing connection can take. CI's ports are below that, and a failure now prints the logs. |
