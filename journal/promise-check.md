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

- `ERROR_CODE` first expected `TXN.ROLLBACK` to repeat an error, and reported 87 violations. The documented reply is `+OK`. The rule now requires that reply, and the same record passes.
- The planted uncommitted read first went unnoticed. The aborting writer waited for another lock, and such a writer never releases early. Writers that hold every lock, and have lost one to a leader change, were added.

## Findings in the product

**Keys expired up to 1 s early or late, with synchronized clocks.** A key with `PX 970` was gone 560 ms after its `SET` was sent. A new leader's clock starts at the timestamp ceiling, which led the wall clock by 1 s. An election uses up most of that lead, but a transfer or a split does not, and the jump spreads to other shards. Commit `be6a36c` had 11 violations in 90 s of splits, pauses and partitions. The lead is now 150 ms and documented. With the same fault seed and tolerance, `066adf1` had none.

**Buffered RESP writes do not reset the idle timeout.** With a limit of 1 s, a transaction that sent `TXN.SET` every 250 ms for 2 s got `TXN_TIMEOUT` at its commit. The abort is safe.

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

docs/testing.md has the faults and counts of the run on `b62f64a`. The sync counter was deleted after each power loss, as a reboot would.

- **One `BREAK_TIME` violation.** The ring closed as its two coordinators were cut off from each other, and lasted 4.35 s. The route through a third server starts after a 3 s TCP timeout and a failed 0.9 s dial. Another ring took 4.24 s at the other such cut, but its reachability reads exempted it. The local run missed this, because a blocked peer is known at once. The two coordinators were arguably not "reachable", but the rule was not relaxed.
- `payments-locking` committed 315 of 1,500 payments a second. 98,405 failed with `LOCK_TIMEOUT` and only 54,455 with `OVERLOADED`, so this overload was not refused quickly.
- All three splits of the second half failed with `UNAVAILABLE` after 10 s. They were issued around partitions and restarts, and the cause was not isolated. So no split ran under both load and clock skew. One succeeded once the load had ended.
- Two backups failed with an error, at the power losses of all machines.
