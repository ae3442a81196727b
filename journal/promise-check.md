# Independent check of the promises

## Problem

The history check was written together with the product. It also does not judge deadlock errors, declines, RESP idempotency, expiry, backups, or the reads of attempts that abort.

## Design

`checks/` was written from the documents alone, apart from the text format of a cycle and the condition for early release. It is Python on RESP, so it shares neither the codec nor the client. The record holds raw commands and replies, and the rules run afterwards, so a corrected rule judges the same record again.

- **Ledgers** have 8 accounts and 100 payments each. One read then covers a whole ledger, and every snapshot can be compared with its own payment records. With one growing ledger the record would be quadratic.
- **Reachability.** Promise 3 holds only among reachable servers. Exempting every interval with a fault would leave out the interesting case, a failed bystander. So each waiting ring is accompanied by lock-free reads of its keys through its members' servers.
- **Backups** are restored and scanned, not parsed. That checks `restore` too.

## Can it fail?

`python3 -m checks mutate` corrupts a real record once per rule, and all 19 rules report it. Bugs were also planted in a scratch copy of commit `1bdeff5`, and run for 40 s on six servers with pauses and splits. The first five shared one build.

| Planted bug | Violations |
|---|---|
| RESP writes no idempotency record | 85 `EXACTLY_ONCE`, and the snapshot rules |
| Escrow declines within 10 of the ledgers' floor | 89 `DECLINE` |
| Keys expire 1 s late | 264 `EXPIRED` |
| Every locking read accepts uncommitted values | 11 `NO_DIRTY_READ` |
| One validation in 20 takes 2.2 s | 7 `BREAK_TIME` |
| Failed validations abort too | 3 `TRUE_CYCLE` |

`probekv check` passed beside both builds. The last bug is weak evidence: its cycles name a placeholder for each ended edge, which is easy to notice. The simulator's oracle is the stronger check of promise 4.

## Mistakes in the checker

- `ERROR_CODE` first expected `TXN.ROLLBACK` to repeat an error, and reported 87 violations. The documented reply is `+OK`. The rule now requires a reply without an error, and the same record passes.
  - A second model, which wrote neither the product nor the checker, reviewed this against the interface specification. **The correction is right.** The specification gives `+OK` for `TXN.ROLLBACK`, and repeats an error "until `TXN.COMMIT` (which gets it too) or `TXN.ROLLBACK`". Only the commit gets the error.
  - Editing one rollback in a record to repeat its error adds one violation. Editing its reply to another string adds none, because the rule does not compare the text with `OK`. In the first run on nine machines, 4,422 rollbacks after an error got `+OK`, and the other 3 were disconnected.
- The planted uncommitted read first went unnoticed. The aborting writer waited for another lock, and such a writer never releases early. Writers that hold every lock, and have lost one to a leader change, were added.

## Findings in the product

**Keys expired up to 1 s early or late, with synchronized clocks.** A key with `PX 970` was gone 560 ms after its `SET` was sent. A new leader's clock starts at the timestamp ceiling, which led the wall clock by 1 s. An election uses up most of that lead, but a transfer or a split does not, and the jump spreads to other shards. Commit `be6a36c` had 11 violations in 90 s of splits, pauses and partitions. The lead is now 150 ms and documented. With the same fault seed and tolerance, `066adf1` had none.

**Buffered RESP writes did not reset the idle timeout.** With a limit of 1 s, a transaction that sent `TXN.SET` every 250 ms for 2 s got `TXN_TIMEOUT` at its commit. The abort was safe. The adapter buffered the writes without telling the coordinator; it now restarts the timeout (`RespIdleTimeoutTest`).

## Local runs

Six servers on 16 oversubscribed CPUs. `probekv check` injected the faults, and `probekv bench` offered 500 payments a second. Both passed in every run.

| Commit | Seconds | Faults | Benchmark | Attempts | Result |
|---|---|---|---|---|---|
| `ec4b2a1` | 120 | default mix | `payments-locking` | 16,344 | Pass |
| `be6a36c` | 90 | splits, pauses, partitions | `payments-locking` | 19,254 | Expiry violations |
| `066adf1` | 90 | the same | `payments-locking` | 31,286 | Pass |
| `066adf1` | 180 | default mix | `payments` | 68,758 | Pass |

Without the benchmark, `65655a5` passed 49,979 attempts with two partitions between single pairs of servers.

## Nine machines

### First run: `b62f64a` fails

Commit `b62f64a` ran once for 355 s on nine two-core virtual machines in three zones, with two client machines. `probekv check --connect` ran throughout. `probekv bench` offered `payments` at 5,000 a second, and then `payments-locking` at 1,500, which overloaded its hot keys.

Each half had power loss of one machine, one zone and all; a pause; full, one-way and two-server partitions; an old and an empty disk; and a drain. The first half had three splits. In the second, clocks were set between 600 s behind and 300 s ahead.

| Check | Cases | Violations |
|---|---|---|
| `DURABLE`, `ABORTED` | 5,390 commits, 6,764 aborts | 0 |
| `ATOMIC`, `ORDERED`, `CURRENT` | 5,254 snapshots, including those of 45 scans and 8 backups | 0 |
| `EXACTLY_ONCE`, `DUPLICATE` | 3,175 resent payments, 2,070 refusals | 0 |
| `DECLINE` | 2,589 | 0 |
| `NO_DIRTY_READ` | 4,776 | 0 |
| `BREAK_TIME` | 1,758 rings; p50 93 ms, p99 728 ms | **1** |
| `ONE_VICTIM`, `TRUE_CYCLE` | 1,770 rings, 2,092 victims | 0 |
| `NO_FALSE_DEADLOCK` | 17,403 | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 1,894 and 20,956 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 3,175, 2,651 and 5,164 | 0 |
| `RECOVERED` | 81 final reads | 0 |
| History check | 50,450 attempts | 0 |
| Benchmark audits | 774,716 and 71,355 payments | 0 |

**The independent check's verdict was `FAIL`.** One ring took 4.35 s to break. It formed as the link between its two coordinators was cut, while both still reached its shards. Messages went through a third server only after such a link had been silent for about 4 s.

The sync counter was deleted after each power loss, as a reboot would.

- **One `BREAK_TIME` violation.** The ring closed as its two coordinators were cut off from each other, and lasted 4.35 s. The route through a third server started after a 3 s TCP timeout and a failed 0.9 s dial. Another ring took 4.24 s at the other such cut, but its reachability reads exempted it. The local run missed this, because a blocked peer is known at once. The two coordinators were arguably not "reachable", but the rule was not relaxed.
- `payments-locking` committed 315 of 1,500 payments a second. 98,405 failed with `LOCK_TIMEOUT` and only 54,455 with `OVERLOADED`, so this overload was not refused quickly.
- All three splits of the second half failed with `UNAVAILABLE` after 10 s. They were issued around partitions and restarts, and the cause was not isolated. So no split ran under both load and clock skew. One succeeded once the load had ended.
- Two backups failed with an error, at the power losses of all machines.

### Fix

Commit `2863f53` sends messages through a third server once a ping is 200 ms overdue, without waiting for TCP to time out.

### Second run: `2863f53` passes

The second model ran the check once, with `checks/` unchanged.

Commit `2863f53` ran once for 355 s on nine two-core virtual machines in three zones, with two four-core client machines. Their network is tunneled and their processors vary, so times are approximate. `probekv check --connect` ran throughout. `probekv bench` offered `payments` at 5,000 a second, and then `payments-locking` at 1,500, which overloaded its hot keys.

Each half had power loss of one machine, one zone and all; a pause; a full and a one-way partition; two partitions between two servers; an old and an empty disk; and a drain. The first half had three splits. From second 200, clocks were set between 600 s behind and 300 s ahead, so `verify` ran with `--clock-skew-from-s 200`.

| Check | Cases | Violations |
|---|---|---|
| `DURABLE`, `ABORTED` | 4,412 commits, 5,413 aborts | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 4,313 snapshots, including those of 33 scans and 8 backups; 4,248 for `ORDERED` | 0 |
| `EXACTLY_ONCE`, `DUPLICATE` | 2,622 resent payments, 1,727 refusals | 0 |
| `DECLINE` | 1,899 | 0 |
| `NO_DIRTY_READ` | 3,411 | 0 |
| `BREAK_TIME` | 1,508 rings; p50 113 ms, p99 694 ms | 0 |
| `ONE_VICTIM`, `TRUE_CYCLE` | 1,521 rings, 1,721 victims | 0 |
| `NO_FALSE_DEADLOCK` | 14,235 | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 1,546 and 19,511 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 3,008, 2,457 and 4,213 | 0 |
| `RECOVERED` | 65 final reads | 0 |
| History check | 59,439 attempts | 0 |
| Benchmark audits | 732,929 and 66,016 payments | 0 |

**The independent check's verdict was `PASS`.**

- At the partitions between two servers, 39 rings had members on both. The slowest broke in 0.63 s.
- Two rings lasted over 2 s and ended with `UNAVAILABLE`: 2.14 s around a restart and a pause, and 2.10 s at a one-way partition. Their lock-free reads failed or were slow, so `BREAK_TIME` restarted its 2 s.
- Three more splits, requested in the second half, failed with `UNAVAILABLE`. The run therefore does not cover a split under clock skew.

The first run's fault schedule was not saved, so it was reconstructed from the documentation and that run's logs. Machine sizes, duration, benchmark rates and seeds, kinds of fault and the start of clock skew are the same. Fault times, durations, some targets and the smaller clock offsets are estimates, and `probekv check` used its default rate. There were four partitions between two servers instead of two, of 7 s each. One cut the same pair at the same second as in the violation.

- **No violation.** At those four partitions, 39 rings had members on both servers, and the slowest lasted 0.63 s. Only one had members on just those two servers, like the ring that failed, and it closed over 1 s after the cut. So the exact timing of the violation did not recur.
- **All three splits of the second half failed again** with `UNAVAILABLE`, and the cause is still not isolated. One reported the placement group's 10 s timeout, and two a connection error. The first two commands ran for over 40 s.
- `payments-locking` committed 282 of 1,500 payments a second. 93,473 failed with `LOCK_TIMEOUT` and 68,097 with `OVERLOADED`.
- One backup failed with an error.
- One server found an empty SST file after the first power loss of all machines, and rebuilt its replicas. The probable cause is the test: it had restored that server's old directory a minute earlier without an fsync.

### Third run: `2cde061` fails

A model that wrote none of the code ran the check once after the fix in `52d1ebf`, with `checks/` unchanged. docs/testing.md has the counts. The run was not repeated, and the record was not verified with other options.

The second run's schedule was not found either, and was reconstructed from its logs. Fault times, some targets, the smaller clock offsets and the method of copying the old directory are estimates.

| Fault | Seconds, and server ids or zones |
|---|---|
| Power loss | 20-27 (1), 120-130 (c), 142-149 (all), 204-210 (3), 298-308 (b), 320-327 (all) |
| Pause | 32-37 (5), 214-219 (8) |
| Full partition | 45-53 (a), 225-233 (b) |
| One-way partition | 59-66 (c), 239-246 (a) |
| Two-server partition, 7 s | 74 (1, 4), 108 (3, 8), 256 (6, 7), 288 (2, 5) |
| Power loss, then the directory copied at second 27 | 85-89 (1), 269-273 (1) |
| Power loss, then an empty disk | 95-99 (2), 279-283 (3) |
| Drain | 107-162 (5), 285 (9) |
| Split | 48, 57, 68, 226, 242, 292 |
| Clock step | 200 (1: +300 s, 3: +45 s, 5: -600 s, 7: +3 s), 265 (3: -90 s) |

- **Two mistakes in the test** probably explain the violations. The copy at second 27 had no fsync, and the clock step preceded second 200 of the record.
- **In the product,** a damaged `identity.properties` is refused as an unknown version, and the server is not rebuilt. After power loss of the other replicas, its shards stay unavailable while it is down.
- The fix in `52d1ebf` remains unconfirmed on nine machines.

## Checks for the remaining promises

The first test of the cycle limit expected `LOCK_TIMEOUT` for 2,049 members, as documented, and got a `DEADLOCK`.
The limit applies to the paths that are forwarded, and joining two of them can close a cycle of up to 4,094 edges. The
document was corrected, and the test asserts both bounds: 2,048 members are detected, and 4,096 time out.
That second case first waited 30 s for the fixture's 120 s lock timeout; it now uses the server's default of 10 s.
