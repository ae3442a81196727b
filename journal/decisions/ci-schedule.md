# CI packs its scripts by declared CPUs, memory and duration

**Problem.** CI took 20 minutes on 32 CPUs. Maven, the examples and 273 scripts ran one after the other, and the scripts alphabetically, ten at a time,
each on 3 CPUs. Four old commits were built first. Eleven copies of `common.py` had drifted apart.

## Measurements

243 scripts ran six at a time on 6 CPUs, while the machine's load average was about 100 on 32 CPUs. So times are high, by an estimated 40%.

| | Scripts | Seconds | CPU seconds |
|---|---|---|---|
| With a latency limit, a rate or a race | 77 | 4,288 | 3,766 |
| The others | 165 | 7,774 | 6,095 |

All of the others held, three to a group of 3 CPUs. Of the first kind, six failed there: three on a latency limit and three in their set-up.

**Wrong guess:** that the scripts mostly sleep. They use 0.8 CPUs on average. A server needs 3.2 CPU seconds to start and 0.1 CPUs when idle, and each
`status` 1.3 CPU seconds. So no script can share less than about one CPU.

| Maven | Cost |
|---|---|
| Compiling everything without linters | 37 s, 50 CPU s |
| The same with Error Prone and NullAway | Over 240 CPU s, mostly on one thread |
| The simulated tests | Over 2,000 CPU s |
| Each build of an example with nothing to do, of which there were seven | 5 s |

## Options

| Option | Result |
|---|---|
| Groups of 3 CPUs, whole or shared (chosen) | Every JVM still sees 3 CPUs, and so sizes its threads as before. |
| One pool for all sharing scripts | Better multiplexing, but JVMs would see up to 32 CPUs. Not built. |
| Sharing scripts at idle priority on the others' CPUs | A starved cluster holds elections, and fails its set-up. Not built. |
| One order by duration for both kinds | A group that small jobs keep refilling never empties, so the long exclusive jobs would start last. Whole groups therefore go first. |
| Class data sharing | A server starts in 2.1 instead of 3.2 CPU s, and `status` takes 1.4 instead of 1.7. That is about 15% of a script. It needs two archives, and changes how long a restart takes, on which races depend. Left out. |
| pytest with xdist | It distributes by worker, not by CPUs or memory. Not tried. |
| `mvn verify` as one stage | It would hold 12 CPUs while it compiles on one. So one quick build comes first, the tests run from its classes in three stages, and the linters compile a copy in idle time. |

A supervisor adopts each script's orphans, so a server cannot outlive its script and hold the next one's ports.

## The first full run took 1,111 s

Other work used about 8 of the 32 CPUs meanwhile, and the host stole about 10%.

| Phase | Ended at | CPUs that CI used |
|---|---|---|
| Build | 61 s | |
| Stages, and about 100 scripts with their own group | 750 s | 12 to 19 |
| About 170 scripts in shared groups, 30 at a time | 1,111 s | 15 to 19 |

**Wrong guess:** that CPU time bounds the shared phase. Its scripts took 65 s on average, against 47 s when six ran at once, with about the same CPU time.
Those that start many servers or write much took two or three times as long. A server writes 42 MB at its start, so the one disk is the probable limit.

| Change | Estimated gain |
|---|---|
| Scripts whose trigger does not involve the disk's speed keep their files in `/dev/shm` | 100 s |
| 22 scripts without a latency limit share a group; they had been unmeasured | 75 s |
| The two CPUs beyond ten groups run small scripts from the start | 45 s |
| The process tests' three JVMs get 9 CPUs instead of 12; they used 3.7 | 35 s |
| Not done: two scripts with latency limits in one group | 150 s. They use 1.2 CPUs each, and 70 of 77 held three to a group. But one flake costs more than that. |

The first split of `mvn verify` into stages lost the client's test on Netty 4.1 and Javadoc's lint, which have their own Maven executions. A review found both.

## One harness

Each script kept its heap, compiler, reply timeout and limits, as explicit arguments where its area's default differed. These did change:

| Before | Now |
|---|---|
| A command of `LocalCluster` had 180, 200 or 600 s, and a heap of 256 MiB, 512 MiB or the default | 180 s and 512 MiB |
| `storage` polled every 0.25 s; `deadlock` waited 3 s for metrics, and `recovery` too | 0.2 s; 5 s |
| Only `storage` took a truncated reply for a closed connection | All do. |
| `outcomes` gave libfaketime its offset in a variable | In a file, as `history` did |
| `history` started servers with `-Xms256m` | `-Xms512m`, as `--heap-mb` gives |

`checks/fleet` and the history checker keep their own clusters: one is asynchronous, and the other records exits and pauses for its rules.

## Set-ups

`probekv transfer-leader` replaces a retry loop and eight assumptions about elections. The harness sends it only if the leader is wrong.
It is one request to the placement leader and one directive, at any cluster size.

| Pause points | Assessment |
|---|---|
| Calls in the product, enabled by a property | Test code in the server, which a configuration could reach |
| A breakpoint of `jdb` (chosen) | No product code. A renamed method fails the set-up with a clear message. |

The first breakpoint in `joint_membership_never_repaired` hit the joint membership, and the script still missed it. The placement leader had survived, and
its directive completed the move. The old script had depended, without saying so, on the placement leader being among the killed servers.
The second attempt resumed the server from the placement group's own removal. Once that pause took 2 s, and cost the server its leadership.
The breakpoint is now in `ShardLeader`'s constructor, which only a data shard reaches. The third attempt still missed, because a new placement leader
without reports sometimes reverses the move of its own group (`from servers [3, 1, 2] to [3, 2, 1]`), and so loses its leadership again. That was not traced further.
The script now moves the placement group in a first drain, and then chooses its leader. That hit the state in 5 of 6 runs, so its loop of up to 8 clusters stays.

Not done: no script was run 20 times on a shared group, or shown to still find its bug there on the commit before its fix.

## The history checker

CI runs `replay_check.py`, and the planted anomalies of both checkers. `check.py` costs another 300 CPU s, and its `COVERAGE` rule needs a merge of
stripes and a successful `kill`, which a short run may lack. Its rules were not moved into `checks/`.

That stage failed in 2 of 7 runs on a contended machine, each time because a starting server answered a `TXN.EXEC` late, which is an
[open bug](../bugs/commands-at-a-starting-server.md). An exemption for that violation was written and rejected: the rule is right. Listening for RESP only after
the replicas have opened would avoid the longest turn, but changes what a starting server answers, and was not built.

## Result

At `eb6821d2`, `.ci/run` passed from a clean clone in 841 s on 32 otherwise idle CPUs, against 1,185 s for 1.1.0 with fewer scripts. The goal is 720 s.
