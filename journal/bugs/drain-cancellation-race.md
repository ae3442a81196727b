# Two recovery scripts raced a JVM's start against placement's liveness timeout

- **Symptom.** On a machine with a load average near 100, the set-up of `erased-tombstone-of-split-child.py` failed in three of
  three runs, with "shard 3 has moved again" or "server 2 must keep only the parent". The audit never ran.
- **Cause.** The set-up drains a server, kills the receiver of a move, and then ran `drain --cancel`. Placement declares the receiver
  down after three missed reports, and correctly selects another one if the drain is still in force. In two failed runs it did so
  3.1 s and 6.1 s after the first move began. In an earlier run that passed, the command had won the same race.
- **Not the cause.** The liveness timeout, the launcher and the `drain` command have not changed. Neither did the faster snapshots
  end before the kill: that check never failed. The command's start time was not compared between the two commits.
- **Fix.** `drain_temporarily` starts `CancelDrain.java` before the drain, and warms it up with a request that changes nothing. After
  the kill it sends the request of `drain --cancel`. The command itself still follows, in case the drain repeated its request.
  The kills, their timing, the set-up's checks and the audit are the same. `erased-tombstone-split-brain.py` shares the step.
- **Difference.** Shards 0, 1 and 3 move as in the run that passed. Shard 2, which the audit does not use, now stays on server 5.
- **Remaining limit.** One request must still commit within the liveness timeout. Otherwise the set-up fails, and cannot pass falsely.
- **Rejected without a trial.** Pausing the placement leader causes an election. Draining the other candidates first changes which
  server receives which replica.
- **Runs.** Each on two CPUs, at a load average of 55 to 95. The final version held in three runs of the split's script and one of
  the other. Without the second cancellation, six and two runs held. Neither script was rerun against a build that has the bug.
