# A server is ready when it has its leaderships back

## Problem

The documented rolling restart failed 31,120 payments, where `kill -9` failed none. `/ready` passed as soon as the replicas had caught up.
By then the catch-up had made placement judge the server slow, and its warm-up had not begun. The next SIGTERM gave it leaderships,
placement took them away again, and one server led all 13 groups.

Four components each had their own idea of a server that can lead: `/ready`, the planner's 10 s timer, the warm-up's 3 s timer, and the handover's "caught up".

## Design

`ServerStartup` is one state machine: catching up, warming up, returning, probation. The server reports its phase, and the others follow from it.
It replaces the timers and the load check of `WarmUp`.

| Rule | Replaces |
|---|---|
| A starting server is not measured, as an observer or a follower, and its saturation is not remembered | A slow verdict after each restart under load |
| The warm-up follows the catch-up | Both at once, 3 s after the start. A joining server, which has no commits, had no warm-up. |
| A handover, and a move of the leader's replica, prefer a voter that is neither slow nor starting. A handover waits up to 500 ms for it. | Alternating between all voters |
| A returning server's leaderships double each 2 s, at a quarter of the budget's cost | One each 2 s, which takes a minute for 16 loops |
| It is ready when the planner has nothing more to give it | Ready with no leadership |
| While a third voter is away, a slow leader's shards go only to a server that is at most half busy | One server that leads for three |

## Options that were not built

| Option | Why not |
|---|---|
| Ready after the warm-up | The next handover then gives it a third to a half of all leaderships at once, with a cold cache, and the third server keeps an excess. |
| Never ready while slow | A zone's only distant server is slow forever, and would block every restart. So the verdict counts for 60 s after the warm-up. |
| Always wait for the leaderships | Every restart of an idle cluster would take 20 s. Below 1,000 commits a second on a loop, interpreted code keeps up. |
| Report a warming replica as `IMPAIRED` | Old releases would honour it, but it is then no successor even if no other exists, and it blocks membership changes. |

## Cost

Two booleans in a report, and two in its answer, with the ids of the starting servers. While a zone of 1,000 servers restarts, that is
666 bytes in each of 200 answers a second. A plan looks at each returning server's own shards. Such a zone's 1,333 leaderships return in 8 s instead of 33, by calculation.

A restart under load takes 15 to 20 s longer to become ready. A placement leader of release 1.1.0 ignores the phases. It can still judge a starting
server slow, which then keeps that server unready, and it does not make the server wait for its leaderships.

## A leaving server

A server refused transactions as soon as it was `REMOVING`, with a reason that clients did not know. If all three replicas of a shard were leaving,
a client tried only those, for up to 30 s. It now coordinates until it has no replica. Its refusal then has the reason `SHUTTING_DOWN`, for which
clients, those of 1.1.0 too, already avoid a server and refresh their map.

## Results

Single runs of `payments` with one loop a server. All processes shared four CPUs of a machine whose load average was 20 to 100, so p99 was
30 to 700 ms with or without an operation. **These runs say nothing about the SLO.** Every audit passed.

| Operation | Rate | Failed | Notes |
|---|---|---|---|
| Rolling restart, before | 8,000/s | 258,488 | The rate overloaded these CPUs, so it is no fair baseline. Both measured restarts were judged slow while they caught up. |
| Rolling restart of three | 3,000/s | 0 | No slow verdict. Ready 20 s after each server began to listen. It ended with 5, 4 and 4 leaderships. |
| Remove one server from each zone of six | 500/s | 0 | The slowest payment took 0.9 s. |
| Add one server to each zone of three | 1,000/s | 0 | The new servers were ready after 35 s, with four leaderships each. |

The rules' own gains were not measured. `RoutineOperationsTest` and `ReturningServerTest` fail without the rules for measurement, the handover, readiness,
the half-busy receiver and the leaving server. [routine_operations.py](../experiments/routine_operations.py) gives each server its own CPUs, for a run at 60% of the sustained rate, which is still to be made.

The warning of `status` assumes that utilization grows with the square root of the load, and so appears from 74% with three equal zones. That threshold was not calibrated.
