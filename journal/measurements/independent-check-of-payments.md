# An independent check found two double payments, both between copies with different kinds of record lifetime

A model that did not write the code wrote and ran this check, on real processes with 4 shared CPUs of a saturated machine. Late replies
therefore did not count as failures.

## Promises

| Promise | Source | Check |
|---|---|---|
| Copies with one key and one expiry, or no lifetime, apply at most once after any delay | guarantees.md | Each payment increments its own counter |
| So do copies with a relative lifetime that start within its first half | guarantees.md | The same; a directed script for Java with RESP |
| The first outcome is final, with its message or result | guarantees.md, resp.md, client-guide.md | All replies of a key, against the counter and the record |
| `DUPLICATE` and `IDEMPOTENCY_MISMATCH` are true; one-request and retrying forms give no retryable code | resp.md | A list of codes for each form |
| No copy applies after its expiry | resp.md | Feed timestamps; payments created after `TIME` had passed their expiry |
| No payment is lost or partly applied, and floors hold | guarantees.md | Balances computed from the counters |
| The feed has each commit once | change-feed.md | The feed against the counters |
| All of that survives a restore, an upgrade and a rollback | backup.md, CHANGELOG.md | Every payment is repeated on the restored cluster, whose clocks are an hour behind |
| Faults cost only time | guarantees.md | After the faults, every form and lifetime gets an outcome (from run 9 on) |

## Method

`checks/bugs/outcomes/one-outcome-per-key.py` starts 25 payments a second between 40 accounts, about half of which are declined. Each has 3 to 6
copies: simultaneous ones, ones around the expiry, and ones up to 24 s after the first. The forms are `TXN.EXEC`, `execute`, `TXN.BEGIN` with `TXN.COMMIT` or
`TXN.DECLINE` (half of them through another connection), and `runIdempotent` with a floor or `txn.decline`. A tenth of the keys mix requests that must not match.
Expiries are 0.3 to 5 s away. A proxy holds some input for 2 to 12 s, and delivers it even if the client has closed the connection.

With `MUTATION=1`, which gives each copy a new expiry, the check reports 89 double payments and 79 charged declines among 447 payments.

## Runs

"Outcomes" counts the replies that state a commit or a decline. Most others are copies after their expiry, or connections to a stopped server.

| Run | Set-up | Payments | Copies | Outcomes | Faults | Proxy stalls | Result |
|---|---|---|---|---|---|---|---|
| 1 | 3 servers | 504 | 2,327 | 1,216 | 3 | 38 | Held |
| 2 | Standalone, wrong clocks, restore | 3,378 | 18,431 | 4,248 | 21 | 224 | Held |
| 3 | 3 servers, wrong clocks, restore | 3,704 | 20,320 | 8,778 | 23 | 272 | Error of the check, below |
| 4 | Upgrade, rollback, upgrade, finalization; both Java clients | 6,049 | 23,155 | 18,398 | 32 | 226 | Error of the check, below |
| 5 | Run 3 corrected, with a continuous backup | 3,986 | 21,787 | 8,811 | 24 | 298 | Held |
| 6 | Run 4 corrected | 6,439 | 24,425 | 18,070 | 35 | 246 | Held |
| 7 | 3 servers, erased disks, reboots with slower clocks, restore | 3,837 | 24,369 | 7,173 | 15 | 287 | Held |
| 8 | Standalone, reboots with slower clocks, restore | 3,100 | 19,017 | 2,657 | 15 | 177 | Held |
| 9 | Standalone, restarts with wrong clocks, restore | 1,371 | 8,652 | 2,708 | 9 | 78 | Held |
| 10 | 3 servers | 512 | 2,784 | 1,338 | 3 | 31 | Held |
| 11 | 5 servers | 3,119 | 17,111 | 7,624 | 24 | 296 | Held |
| 12 | As run 6, with a restore | 4,730 | 22,184 | 17,494 | 34 | 195 | Held |
| 13 | 3 servers, every fault, restore | 5,492 | 35,086 | 15,361 | 35 | 477 | Held |
| 14 | The same, after the fix of finding 2 | 4,432 | 28,181 | 12,851 | 29 | 420 | Held |
| 15 | Likewise after it: a variant in which Java and RESP copies share a TTL of 5 to 6 s, without stalls of RESP | 3,601 | 10,307 | 8,861 | 26 | 8 | Held |
| 16 | 3 servers, on a later commit | 1,342 | 7,321 | 3,340 | 8 | 118 | Held |

A first attempt at run 15 had only idle CPU time, and timed out in its set-up.
The faults are SIGKILL and SIGTERM, pauses of a server or the Java client for up to 7 s, one-way cuts, leader transfers, splits, restarts of all servers, and
wall clocks that are wrong by up to an hour, at a start or while running.

**The error of the check.** Runs 3 and 4 reported 9 double payments and 8 charged declines. Each one that they printed had `withRecordTtl`, and a reply after 5.6 to 7 s. The check took the time at which it
wrote a line to the Java process for the call's start, so a paused process started calls after their record had expired. The guarantee excludes those. The Java
process now compares its own clock with half of the TTL, and the last copy may start up to that limit instead of within 1 s. The seeds and faults are unchanged.

| Directed test | Result |
|---|---|
| `TXN.COMMIT`, its resend, `TXN.DECLINE` and `TXN.ROLLBACK` race on one token, beside pipelines of `TXN.EXEC`, on one account near its floor | Held: 9,686 keys, 32,000 replies, 3 kills, 4 pauses |
| Credits with `PXAT` and their repeats, and payouts with merged adds, on one striped counter | Held: 433,730 keys, 541,590 replies, 4 kills |
| Over 100 extreme or malformed inputs to the lifetimes, `TXN.DECLINE`, `txn.decline` and merged adds | Findings 4 and 5 |
| Every pairing of an old and a new server for `TXN.BEGIN`, its end and its repeat | Finding 3 |
| One of three clocks is a day or more ahead, at its own restart or that of all | The cluster's time stayed right |
| A restore under each TLS role, from a source whose time had jumped by 2 h | Only `admin` raises the time; records and declines survive |
| The Kafka example over TLS: 36 keys with binary, empty and 1 MiB values, TTLs and records | Held |
| 15 command lines with URLs or similar paths | Every `scheme:/` is refused. `s3:bucket` and `jar:file:/x` are local paths. |
| `restore --time` with `--prefix`, twice into one cluster, and 12 repeats of each of 200 payments | Held |
| All servers pause for an hour (libfaketime, monotonic clock too) while repeats with `EX 60` wait for locks | Held: 48 repeats got `OUTCOME_UNKNOWN`. After the fix of finding 2, 24 got the stored outcome. |
| The Java, Python, Node and `redis-cli` examples of 1.1.0, the first with both clients | Their output is right |
| 54 scans of 30 MB during overwrites, 13 splits and 3 kills | Held, but so did 1.1.0: this does not confirm [that fix](../bugs/split-overwrites-snapshot-values.md) |

## Findings

Both double payments came from reading the code for an assumption, and then from a directed script. The random runs could not find them, because all copies
of a payment in the committed script have the same kind of record.

| | Finding | State |
|---|---|---|
| 1 | A repeat with an earlier expiry, at a server with a slow wall clock, shortened the record, even if it got `IDEMPOTENCY_MISMATCH`. An unchanged resend then paid twice. `slow-clock-shortens-record.py` | Fixed; the script failed before and holds now |
| 2 | A command with `EX 6` assumed that any record of its key lives for an hour. One from `withRecordTtl` lives 6 s, so a repeat that waited 7 s for a lock paid twice. Release 1.1.0 did not. `command-outlives-java-record.py` | Fixed: a command with a lifetime under an hour keeps its window. |
| 3 | The documents did not say that servers and clients of 1.1.0 store no decline of a transaction, or that an expiry needs `upgrade finalize`. | Documented |
| 4 | The limit of 128 bytes for a decline's reason was undocumented, and `txn.decline(null)` failed on the event loop. | Documented and fixed |
| 5 | `runIdempotent` does not extend a record to a later expiry, unlike the other forms. | Documented |

## Not tested

- A network delay of an hour or more; suspended machines, whose monotonic clock stands still.
- Delays between servers, other than pauses and cuts; real power loss; `accept-loss`; `drain` and `remove`.
- Whether an error of `TXN.DECLINE` proves that nothing was stored.
- `restore --resume`; the Jedis example of 1.1.0; clients before 1.1.0.
