# Commit attempts and reader windows

## Problem

On 400 servers a spike or a cold start left p99 at 3 to 30 s for as long as the load lasted. A checkout held its add on one merchant while it
waited for another, so settlements waited for each other through checkouts. A patch that cancelled such commits removed the chains, but
its `ABORTED` reached clients and became a retry storm at three times the settlement rate.

The missing rule: **a commit does not wait for a lock while it holds an add.** It replaces the doubling rule of `GrantPolicy`, the timeout
of a read's stripes, and the `ABORTED` after a wrong stripe hint with its 5 s of coordinator-wide avoidance.

## Design

| Question | Options | Choice |
|---|---|---|
| What names an attempt | A new transaction id, or the start timestamp | The start timestamp. The lock table, the detector and the owner checks keep one owner, and the log's records already had it. Fences merge to the latest attempt. |
| May the blocked shard refuse from memory | It would save one replication round | No. A late copy of the prepare at its successor, with a lost outcome elsewhere, would commit both attempts. |
| Which locks stay | Those before the prepare, or those before the last read | Before the last read (`readSerial`). With the first, a late reservation could drop a read lock and keep its token. |
| Is the withdrawal acknowledged | A plain message is cheaper | Yes. It runs beside the reservation, so it costs no time. |
| Does the detector see a withdrawable wait | | No. It ends by itself, and a cycle through adds then has no victim. |
| Trigger | At once, after a short wait, or on a report | After 20 ms. The report trigger was better in simulation, but has had no fault tests; see [withdrawal-trigger.md](withdrawal-trigger.md). |

## Runs on 48 real servers

Two-core machines with 3 ms of delay and 12 ms of jitter, at 50,000/s with a 10 s spike to 150,000/s. Single runs on two clusters; every audit
passed. Cells are p99 in ms, with failed payments in parentheses. A cluster's first run also includes JIT compilation.

| Merchants | Build | Before | From 5 s after the spike | From 15 s |
|---|---|---|---|---|
| 3,300 | `c272b4d`, an earlier cluster | 276 | | 3,195 (15,352) |
| 3,300 | Attempts; the wait doubles, and the sixth is unbounded | 349 | 929 | 334 |
| 3,300 | Windows with factor 2; eight attempts before the doubling | 328 | 328 | 330 |
| 1,200 | `c272b4d`, an earlier cluster | 9,552 (40,803) | | 5,468 (653) |
| 1,200 | Attempts; the wait doubles | 709 | 11,256 (87) | 9,085 (41) |
| 1,200 | Windows with factor 2, for credits only | 848 (25) | 3,891 (2,472) | 3,183 (3,592) |
| 1,200 | Debits too; unbounded after 48 adds, or three attempts and 5 s | 685 (1) | 14,623 (8,633) | 10,322 (15,651) |
| 1,200 | No limit on time, and quiet adds; first run | 520 (407) | 1,630 (1,508) | |
| 1,200 | No limit on time | 610 | 2,755 | |
| 1,200 | No limit on time, and quiet adds | 542 (1) | 2,988 | |
| 1,200 | **No limit on time; factor 3, up to 3 s; one more reader for 32 waiters** | **522** | **650** | |

- **Wrong guess: withdrawal alone is enough.** A spike leaves about ten settlements queued on each hot merchant. The counters were then closed
  most of the time, a checkout to two of them never found both open, and its last attempt kept its adds.
- **Wrong guess: a limit on time is a harmless guard against starvation.** I added it for a payroll test. After a spike the whole backlog
  was old enough, and the collapse returned.
- **Quiet adds** exempted adds to counters that nobody had locked for a minute, such as fee accounts. They gained nothing clear, and make the
  first settlement of such a counter wait. [The patch](../experiments/commit-attempts-quiet-adds.patch) also has the switches of the table below.
- The cost of the chosen row is the hot merchants' settlements: their p99 over that run was 13.9 s, against 13.3 s with factor 2. None failed.
  Its three values were changed together, and that run was not repeated.

## Windows, simulated

Six servers, 30 merchants with one settlement each in 2.4 s, and an 8 s spike to 3.6 times the rate. The range of four seeds' p99 in s, from
5 to 13 s after the spike; it was 0.6 to 1.6 before. All rows but the first have eight attempts before the doubling, and quiet adds.

| Readers in one window | Open time over closed time | p99 |
|---|---|---|
| By age; the wait doubles at once | 0 | 9.2 to 12.9 |
| By age | 0 | 3.8 to 8.4 |
| 4 | 0 | 1.8 to 3.6 |
| 4 | 1 | 2.8 to 5.5 |
| 2 | 1 | 1.8 to 2.9 |
| 2, without quiet adds | 1 | 1.8 to 2.1 |
| 1 | 1 | 1.7 to 2.6 |
| 2 | 2 | 1.9 to 2.1 |
| 1 | 2 | 1.4 to 1.8 |
| 2, striping disabled | 1 | 7.3 to 9.8 |

Bounding the closed share gains more than serving readers together, and longer windows lose. So a window has one reader, and more only in a long
queue. With 60 merchants, a convoy delay of 300 ms instead of 25 was worse (4.0 to 7.9 against 2.7 to 4.3 s).

## Cold start, simulated

400 servers from idle to 150,000/s in 5 s, ten seeds: no payment failed. p99 was 61 to 81 ms in the ramp, 66 to 93 ms in the next 5 s, and 62 to
130 ms in the 3 s after those. `c272b4d` had 6.8 s, and 6.3% failed. Nine audits passed; I did not see the tenth's result.

## A partial commit through a former participant

Two of 14 spike runs on nine servers failed their audit (seeds 767326759 and 682730018). Each time one acknowledged checkout had
credited its merchant, but lacked its debit and its fee. The second run kept its Raft logs, and decoding them gave the sequence:

| Attempt | Customer's shard | Merchant's side |
|---|---|---|
| 1 and 2 | Prepare, then abort | Fence: withdrawn |
| 3 | Prepare, then **abort** | One shard: prepare, then **commit**. Another: a fence, "had not prepared the transaction when another participant began recovery". |

The overloaded coordinator had missed its owner checks, so `InDoubtResolver` listed the transaction under the shards whose votes it
lacked. That list lives until the next owner check. Meanwhile the commit was planned again, onto another stripe. When a listed shard
next answered, the resolver sent it the withheld queries, each with its transaction's *current* start timestamp. A shard cannot know
that it is no participant, so it logged a fence and refused, and the resolver took that for a vote.

The missing rule: a vote counts only if its sender is a participant of that attempt. Before attempts existed, a transaction had one
set of participants, and nothing had to check it. `needsVote` now guards both the query and the report. `ChangedParticipantsTest` scripts
the sequence with a stale stripe hint. It loses the payer's write with only that guard removed.

Clearing the list at a withdrawal would have fixed this path alone. The guard holds however a query comes to be sent.

Wrong guesses, all from reading the code:

- An outcome forgotten too early, because some payments took 30 s.
- Two coordinators with the same incarnation and start timestamp.
- A stale read in the audit, because the first customer's id was low. The second one's was not.
- A replica that diverged in a move, with settlements hiding the merchant's part. The customer's shard had neither moved nor changed its leader.

Decoding the logs took minutes, and the guesses far longer. Run an overload with `--dir`, so that a failed audit keeps its logs.
