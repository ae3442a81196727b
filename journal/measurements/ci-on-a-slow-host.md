# Seven checks failed when the host withheld a quarter of the CPU time

One CI run of the flat data path took 1,386 s instead of about 800, beside other work and with 22 to 26% steal time. 288 checks held.

| Check | Failure | Cause | Change |
|---|---|---|---|
| `java-lint` | Formatting | The run began before the formatter | None |
| `BinaryPortTest.incompleteFrames...` | The socket had bytes | The test was wrong: an upload of over 100 ms gets progress notices | It accepts only those notices |
| `RestoreProcessTest.resumeTolerates...` | Another refusal came first | By reading, the backup took longer than the restore's age, so the TTL check refused before the feed's | None. It can recur on a slow machine. |
| `recovery/stripe-credits-lost` | Set-up: no stripes | 200 payments in 6 s were too few | None. It held on a less busy machine, and can recur. |
| `recovery/independent-epochs-refuse-each-other` | Set-up: `accept-loss` exited with 1 | Not established. The harness kept only the end of the output, a stack trace from a loop that was shutting down. No server logged the request, so a reply timeout is likely. | Its six servers get three CPUs, the harness prints the start too, and no connection starts on such a loop. |
| `recovery/erased-tombstone-of-split-child` | Set-up: the moves | It failed in two more runs | See the journal's entry on that script |
| `deadlock/wide-request-storm` | A payment took 4.2 s, against a limit of 4 | Below | The script is unchanged |

## `wide-request-storm` has little margin, and did not regress

It failed again, with 5.1 s, beside simulations that used every idle CPU. Two copies of each build then ran at once on three CPUs each. The slowest payment took 2.4 and 2.6 s at `34bb33cc`, and 1.3 and 2.0 s at `bc568736`.

In a profile of the first rounds, the compilers took a third of a server's CPU time, and `GrantScheduler.inheritAge` 46% of its loop. About two fifths of that were an unmodifiable view's iterator and a stream,
which are now gone. The gain was not timed.

## A later run failed only because the balancer moved a leader

At `c07265a0`, with up to 36% steal time and no other work, CI took 1,054 s. 294 checks held, among them all seven above.

`operator/status_names_waiting_upgrader` failed. A slow server lost two leaderships by election, and 6 s later the balancer moved shard 10, which has the script's key. That aborted the waiting payment, so
`status` rightly named no blocker. The script now runs without balancing, and is otherwise unchanged. Ten other scripts on a `ProcessCluster` do not turn balancing off, and were not checked for this race.
