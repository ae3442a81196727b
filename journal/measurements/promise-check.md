# Independent check of the promises

## Problem

The history check was written together with the product. It also does not judge deadlock errors, declines, RESP idempotency, expiry, backups, or the reads of attempts that abort.

## Design

`checks/` was written from the documents alone, apart from the text format of a cycle and the condition for early release. It is Python on RESP, so it shares neither the codec nor the client. The record holds raw commands and replies, and the rules run afterwards, so a corrected rule judges the same record again.

- **Ledgers** have 8 accounts and 100 payments each. One read then covers a whole ledger, and every snapshot can be compared with its own payment records. With one growing ledger the record would be quadratic.
- **Reachability.** Promise 3 holds only among reachable servers. Exempting every interval with a fault would leave out the interesting case, a failed bystander. So each waiting ring is accompanied by lock-free reads of its keys through its members' servers.
- **Backups** are restored and scanned, not parsed. That checks `restore` too.

## Can it fail?

`python3 -m checks mutate` corrupts a real record once per rule, and all 21 rules report it. Bugs were also planted in a scratch copy of commit `1bdeff5`, and run for 40 s on six servers with pauses and splits. The first five shared one build.

| Planted bug | Violations |
|---|---|
| RESP writes no idempotency record | 85 `EXACTLY_ONCE`, and the snapshot rules |
| Escrow declines within 10 of the ledgers' floor | 89 `DECLINE` |
| Keys expire 1 s late | 264 `EXPIRED` |
| Every locking read accepts uncommitted values | 11 `NO_DIRTY_READ` |
| One validation in 20 takes 2.2 s | 7 `BREAK_TIME` |
| Failed validations abort too | 3 `TRUE_CYCLE` |

`probekv check` passed beside both builds. The last bug is weak evidence: its cycles name a placeholder for each ended edge, which is easy to notice. The simulator's oracle is the stronger check of promise 4.

`COUNTER` and `REGISTER` came with the group commit of plain RESP writes. Each client adds its own base-1000 digit, so every reply shows how many adds of each client it contains. The planted bug ran each member's commands in reverse order within a group. In 20 s on three servers it first caused only 2 `REGISTER` violations and no `COUNTER` violation, probably because mixed pipelines break into small batches. With half of the pipelines of one kind, and a read after each, it caused 13 and 31.

## Mistakes in the checker

- `ERROR_CODE` first expected `TXN.ROLLBACK` to repeat an error, and reported 87 violations. The documented reply is `+OK`. The rule now requires a reply without an error, and the same record passes.
  - A second model, which wrote neither the product nor the checker, reviewed this against the interface specification. **The correction is right.** The specification gives `+OK` for `TXN.ROLLBACK`, and repeats an error "until `TXN.COMMIT` (which gets it too) or `TXN.ROLLBACK`". Only the commit gets the error.
  - Editing one rollback in a record to repeat its error adds one violation. Editing its reply to another string adds none, because the rule does not compare the text with `OK`. In the first run on nine machines, 4,422 rollbacks after an error got `+OK`, and the other 3 were disconnected.
  - The rule has since been tightened: every answered rollback must get exactly `+OK`. Editing one reply now adds one violation.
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

A model that wrote none of the code ran the check once after the fix in `52d1ebf`, with `checks/` unchanged. The run was not repeated, and the record was not verified with other options.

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

| Check | Cases | Violations |
|---|---|---|
| `RECOVERED` | 40 final reads | **40** |
| `NOT_EXPIRED` | 2,793 | **13** |
| `DURABLE`, `EXACTLY_ONCE`, `DUPLICATE`, `DECLINE` | 0; they need a final read | Not checked |
| `ABORTED` | 922, without the ledgers' final state | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 1,739 snapshots, including those of 18 scans and 3 backups; 1,699 for `ORDERED` | 0 |
| `NO_DIRTY_READ` | 6,417 | 0 |
| `BREAK_TIME` | 1,452 rings; p50 34 ms, p99 429 ms, maximum 1.19 s | 0 |
| `ONE_VICTIM`, `TRUE_CYCLE` | 1,463 rings, 1,680 victims | 0 |
| `NO_FALSE_DEADLOCK` | 34,339 | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 928 and 58,792 | 0 |
| `EXPIRED`, `STAYS_EXPIRED` | 2,361 and 3,833 | 0 |
| History check | Its final read failed for 120 s | **`FAIL`** |
| Benchmark audits | Neither completed | Not checked |

- **Two mistakes in the test** probably explain the violations. The copy at second 27 had no fsync, and the clock step preceded second 200 of the record.
- **In the product,** a damaged `identity.properties` is refused as an unknown version, and the server is not rebuilt. After power loss of the other replicas, its shards stay unavailable while it is down.
- The fix in `52d1ebf` remains unconfirmed on nine machines.

Both suspicions were later confirmed, and that run's verdict remains `FAIL`:

- In its record, nine of ten power losses and pauses begin 0.61 to 0.65 s before their scheduled second, and the tenth 0.79 s. So the clock step began at about second 199.4. The four affected keys were all present at 199.49 or later, and the first was absent at 199.60.
- An unsynced copy at the same second of the fourth run came back as 19 files of length 0.

### Fourth run: `61498e3` fails

A model that wrote none of the product ran the check once. The run was not repeated, and no rule was changed after it.

| Check | Cases | Violations |
|---|---|---|
| `TRUE_CYCLE` | 2,167 victims | **1** |
| `DURABLE`, `ABORTED` | 4,992 commits, 6,337 aborts | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 4,077 snapshots, including those of 32 scans and 7 backups; 4,002 for `ORDERED` | 0 |
| `EXACTLY_ONCE`, `DUPLICATE` | 3,099 resent payments, 1,915 refusals | 0 |
| `DECLINE` | 2,487 | 0 |
| `NO_DIRTY_READ` | 3,847 | 0 |
| `COUNTER`, `REGISTER` | 5,914 and 6,509 | 0 |
| `BREAK_TIME` | 1,817 rings; p50 111 ms, p99 677 ms, maximum 1.26 s | 0 |
| `ONE_VICTIM`, `NO_FALSE_DEADLOCK` | 1,842 rings, 16,882 attempts | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 1,274 and 40,714 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 2,942, 2,305 and 4,275 | 0 |
| `RECOVERED` | 1,143 final reads | 0 |
| History check | 78,884 attempts | 0 |
| Benchmark audits | 727,359 and 75,703 payments | 0 |

#### Schedule

The third run's table applies, with these details. Servers 1 to 3 are zone a, 4 to 6 zone b, and 7 to 9 zone c.

- Servers have default options, servers 1 and 4 as seeds, and no supervisor. `init --shards 18` keeps the earlier shard count. The sync counter is deleted after every power loss.
- The directory of second 27 is copied with `cp -a` and no fsync. **Added:** server 7's directory is copied and synced at second 130, and restored after power losses at 158-162 and 338-342.
- A one-way partition drops what its zone sends to the other zones. Clients are never partitioned.
- The splits are at slots 1820, 27306, 52792, 9102, 34588 and 60074.
- Clients start 1 s before the faults' second 0; splits and drains count from the clients' start. `--clock-skew-from-s` is the first clock step's measured Unix time, less the recording's, less 0.1 s for the machines' clock difference. That gave 200.793, later and so stricter than 200.

```sh
python3 -m checks record --connect $ALL --seconds 355 --launcher probekv --shared-key '{merchant:0}:balance' history.gz &
probekv check --connect $ALL --seconds 355 --seed 1
# On the other client machine:
probekv bench --connect $ALL --customers 100000 --workload payments --rate 5000 --seconds 155 --seed 1
probekv bench --connect $ALL --customers 100000 --workload payments-locking --rate 1500 --seconds 160 --seed 2 --skip-load
```

#### The violation

One `TRUE_CYCLE` violation, before the first fault:

| Second | `t4844` | `t4937` |
|---|---|---|
| 15.294 | Holds `a2` shared | |
| 15.420 | | Holds `a4` shared, and sends `TXN.GET a2`, its only request for that key |
| 15.425 | Holds `a4` shared, and commits writes to both | |
| 15.609 | | `DEADLOCK`: "waits for EXCLUSIVE on `a2`, held SHARED by `t4844`" |
| 15.615 | `DEADLOCK`, which the rule accepts | |

The read was compatible with `t4844`'s hold. It waited behind a third transaction's upgrade of `a2`, so its edge came from queue order. The design and that commit's docs/deadlock-detection.md say that such a cycle aborts nobody. In `72289b3`, the fix for starvation, `LockTable.raiseModeAtBypassLimit` made a waiter exclusive when its reorder was refused, so that the cycle got a victim. The attribution comes from reading the code; the servers do not log it.

The transaction probably was in a wait cycle if queue order counts, and the abort was safe. But the behaviour was in no document, and the error names a mode that the client never requested. Three local recordings of about 20 s each before the run had not shown it.

#### Other results

- Server 1 started twice on the copy whose files were all empty, quarantined it and was rebuilt. No server exited by itself, and the cluster ended healthy with 24 shards.
- The six splits took 3 to 7 s, and the drains 13 and 11 s. Three of the splits ran under overload and clock skew.
- One backup failed at about second 153, with "the server is starting", 3 s after all servers were restarted. The command reports that instead of waiting.
- After each power loss of all machines, commits resumed about 5 to 7 s after the restart.
- `payments` committed 4,383 of 5,000 a second. 90,957 of its 91,021 failures were `OVERLOADED`. Its p99 was 23.8 s, against 13.8 s in the second run, which lacked the fault at second 158. The cause of the difference was not isolated.
- `payments-locking` committed 424 of 1,500 a second. 167,115 failed with `OVERLOADED` and 3,229 with `LOCK_TIMEOUT`; the median failure took 15 ms.

### Fifth run: `b141341` is incomplete

A model that wrote none of the product started the fourth run's schedule once, with the same workload, seeds and `checks/`. Setup took about 6 of the 11 minutes of machine time allowed, which left too little for the schedule. The run was stopped after 99 s of recording, before any result was read. It covered three power losses of one machine, a pause, three partitions, a damaged disk and three splits. It reached no drain, clock step, or power loss of a zone or of all machines.

`verify` ran on the truncated record, less its last line: 23,807 attempts. It printed `FAIL`.

| Check | Cases | Violations |
|---|---|---|
| `RECOVERED` | 285 | **285** |
| `ATOMIC` | 1,186 | **14** |
| `REGISTER` | 1,796 | **2** |
| `TRUE_CYCLE`, `ONE_VICTIM`, `NO_FALSE_DEADLOCK` | 691, 602 and 4,569 | 0 |
| `BREAK_TIME` | 597 rings; p50 113 ms, p99 607 ms, maximum 1.08 s | 0 |
| `ABORTED`, `ORDERED`, `CURRENT` | 283, 1,163 and 1,186 | 0 |
| `NO_DIRTY_READ`, `COUNTER` | 1,387 and 1,820 | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 365 and 10,317 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 1,418, 1,169 and 1,260 | 0 |
| `DURABLE`, `EXACTLY_ONCE`, `DUPLICATE`, `DECLINE`, history check, audits | 0; they need a final read | Not checked |

- No final read was sent, which explains `RECOVERED`.
- The recorder writes an attempt when it ends, so a truncated record lacks those in progress. All 14 `ATOMIC` snapshots contain the payment record of `t23988`, which is missing, and differ from the expected balances by one transfer of 40 from `a2` to `a6`. The two `REGISTER` reads returned writes of `t25021` and `t25290`, which are missing too. Truncation is the probable cause, but without those attempts the reads cannot be verified.
- As a control, the fourth run's record was truncated 3.45 s after each of its first six scheduled power losses. All six failed `RECOVERED`, one gained two `REGISTER` violations, and one a `TRUE_CYCLE` violation. None failed `ATOMIC`.
- No recorded attempt got the new `UNAVAILABLE` for a refused reorder, so the record is no evidence for the fix.

### Sixth run: `b38f718` passes

After the fifth run's results were known, more machine time was allowed for one complete run. The same model ran it, with the same schedule, workload, seeds and `checks/`. Only documents differ between `b141341` and `b38f718`. `--clock-skew-from-s` was 200.867.

| Check | Cases | Violations |
|---|---|---|
| `DURABLE`, `ABORTED` | 4,964 commits, 6,383 aborts | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 4,188 snapshots, including those of 40 scans and 8 backups; 4,114 for `ORDERED` | 0 |
| `EXACTLY_ONCE`, `DUPLICATE` | 3,051 resent payments, 1,952 refusals | 0 |
| `DECLINE` | 2,237 | 0 |
| `NO_DIRTY_READ` | 3,817 | 0 |
| `COUNTER`, `REGISTER` | 6,106 and 6,558 | 0 |
| `BREAK_TIME` | 1,845 rings; p50 106 ms, p99 700 ms, maximum 1.64 s | 0 |
| `TRUE_CYCLE` | 2,187 victims | 0 |
| `ONE_VICTIM`, `NO_FALSE_DEADLOCK` | 1,866 rings, 17,539 attempts | 0 |
| `LOCK_TIMEOUT`, `ERROR_CODE` | 1,440 and 43,159 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 2,822, 2,429 and 4,642 | 0 |
| `RECOVERED` | 1,142 final reads | 0 |
| History check | 82,321 attempts | 0 |
| Benchmark audits | 735,500 and 82,229 payments | 0 |

- No rule had a violation in 86,885 attempts. The history check and both audits passed.
- No recorded attempt got the `UNAVAILABLE` for a refused reorder. The fourth run had one violation in 2,167 victims, so this pass alone does not show that it is fixed.
- Server 1 started twice on the copy whose files were all empty, quarantined it and was rebuilt. No server exited by itself, and the cluster ended healthy with 24 shards.
- The six splits took 2 to 6 s, and the drains 9 and 8 s.
- `payments` committed 4,421 of 5,000 a second, with a p99 of 23.5 s. All 82,359 failures were `OVERLOADED`.
- `payments-locking` committed 442 of 1,500 a second. Of 166,218 failures, 161,497 were `OVERLOADED` and 3,546 `LOCK_TIMEOUT`.

## Review of `6e18851` and of tests changed since `61498e3`

The verdicts are model-labelled, by a model that wrote none of the changes, and cover the commits up to `4143447`.

By its code, `6e18851` keeps promise 4. A refused reorder no longer changes the request's mode, so it creates no hard edge, and the abort has a separate code and message. Three weaknesses remain:

- A reorder is not validated. One for a cycle that has ended can now abort a waiter with `UNAVAILABLE`, where it once cost only fairness.
- The bypass limit ignores age, so even the oldest transaction can get that error repeatedly.
- No test targets the refusal in `LockTable.moveBefore`.

The fix had no test of the code that the client receives. `4143447` added `BypassRefusalTest`, which reproduces the violation: with the fix reverted, its reader gets `DEADLOCK`.

| Test and change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `StarvationTest.readerWhoseReorderIsRefused...` expects `BYPASS_REFUSED` and `SHARED`, not `EXCLUSIVE` | Yes. It required the mode change that caused the violation. | Yes. The script is the same, with one more assertion, and the other four cases are unchanged. It fails with the fix reverted. It reproduces the cause in the lock table, not the `DEADLOCK` reply. |
| `SimNetwork`: in seeds divisible by 4, a blocked link also refuses connections | No, but it lacked that fault. | **Different.** Those seeds, including 5 of the 13 in `failed-seeds.csv`, no longer have silent partitions. With the old behaviour restored, all 175 cases of `FaultSimulationTest` and 344 commit, Raft and placement cases pass, so the change hides no failure in them. |

The other edits add cases or extract fixtures. `ContentionAdmissionTest.retryWithAShortLockTimeoutIsNotDeferred` is the successor that the review below found missing.

## Review of tests changed since `e6feb9a`

The verdicts are model-labelled, by a model that wrote none of the changes. They cover the commits up to `61498e3`. "Fails" and "passes" mean that the old form was run on `475a4da`.

| Test and change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `ServerStorageTest.damagedDataBlockIsFatal...` damages the file after opening, not before | Outdated; it fails because a start now finds the damage. | Stricter. The assertions are the same, and `bitFlipQuarantinesLogAndStore` takes over the old timing. |
| `BootstrapperTest.repeatedInit...` deletes three files, not one | Yes. It passes, but with the copy left it no longer wipes the server. | Yes |
| `BootstrapperTest.damageToAnyByte...` deletes the copy first | Outdated; it fails because the copy is read. | Yes, and a new case covers the copy. |
| `CycleLimitTest` expects a timeout for 4,096 members, not 2,049, after 10 s, not 120 s | Yes. It required a real deadlock to go undetected, which no promise needs. The old form was never committed, so this rests on the account below. | Yes for detection up to 2,048. The documented limit is weaker, and sizes in between have no test. |
| `GroupCommitterTest.deadlockedBatches...` expects one commit, not two | Probably: two batches that are retried whole can share a commit. The old form was never committed and could not be compared. | The count and all four replies are exact, so a lost or repeated increment fails. |
| `LogReplicationTest.commitIndexRidesOnTheNextAppend` slows server 3's disk and warms up | It was right for the old design. It fails because server 2 is deferred and gets 43 appends, not 1,000. | Yes for the other follower, with the same bounds. `DeferredFollowerTest` covers the deferred one. |
| `InitialMapTest` expects 10 to 14 replicas a server, not 4 to 8 | Outdated: the default's mean went from 6 to 12. | Yes; the tolerance is still 2. |
| Three admission cases of `LockTableTest` were deleted | They tested a mechanism that was replaced. | **Not quite.** `ContentionAdmissionTest` covers two. `retryOfADeferredRequestWithAShortTimeoutIsNotDeferred` has no successor there. In a scratch test, a request with a 100 ms timeout was granted at its first attempt while every permit was in use. |
| `CodecFuzzTest` expects another version message | Outdated by peer protocol 2. | Yes; the text is exact. |

The other edits to existing tests add cases, seeds, faults or assertions, or follow a changed signature.

## Checks for the remaining promises

The first test of the cycle limit expected `LOCK_TIMEOUT` for 2,049 members, as documented, and got a `DEADLOCK`.
The limit applies to the paths that are forwarded, and joining two of them can close a cycle of up to 4,094 edges. The
document was corrected, and the test asserts both bounds: 2,048 members are detected, and 4,096 time out.
That second case first waited 30 s for the fixture's 120 s lock timeout; it now uses the server's default of 10 s.

## Fleet check

Joins, rebuilds, balancing and the loss of the placement group had no independent check on real processes. `checks/fleet` adds one, by a model that wrote none of the product. docs/testing.md has the schedule and the limits, which were committed with the seed before the first run.

| Promise | Rules |
|---|---|
| The five promises of docs/guarantees.md | The 21 transaction rules, `AUDIT` |
| A server joins with a seed and a zone; ids are not reused | `JOIN` |
| Drain, cancel and remove, and their refusal with three servers | `DRAIN`, `REMOVE`, `REFUSAL` |
| A dead server's replicas are rebuilt in its zone, after the delay and throttled | `REBUILD`, `ZONES`, `THROTTLE` |
| The loss of a zone, or of over a third of one, starts no rebuild | `ZONE_LOSS` |
| The hottest shards do not share a server | `HOT_LEADERS`, `HOT_REPLICAS` |
| Shards split online as the cluster grows | `GROWTH`, `THROUGHPUT` |
| Payments, elections and disk replacement continue without the placement group | `PLACEMENT_DOWN`, `DISK` |
| Payments resume within 5 s of a server's failure, and 10 s of a zone's | `AVAILABLE`, `THROUGHPUT` |
| Empty and old disks, and a restart of all servers, need no operator | `DISK`, `SCHEDULE`, `NO_CRASH`, `HEALTHY` |
| Idle traffic, threads and map updates do not grow; connections open on demand | `IDLE_*`, `CONNECTIONS` |

It does not check more than 24 servers, the latency SLO, large snapshots and their byte rate, the default rebuild delay, several loops, or the balancing of slow servers.

### Decisions

- **18 servers without the optimizing compiler.** In a calibration, 24 servers with it saturated 12 CPUs for 80 s at 500 payments a second. The chosen setup leaves about 23% idle.
- **Half a zone.** When a whole zone is down, no server may receive its replicas, so that case says little about the guard. With the guard removed it caused 4 repair moves, which passed, and half a zone caused 39.
- **Payments on known slots.** Two placement replicas can also be a shard's majority. The check computes each key's slot and exempts only payments on those shards. The hash is undocumented and was taken from the source.

### Results

The first two runs used 12 CPUs of a shared machine, and **both are `FAIL`**. [Later runs](#recheck-after-the-fixes) followed the fixes. The second was run because locking, commits and clocks had changed; it has no fix for the first run's failures.

| | `9a01577` | `aef20f0` |
|---|---|---|
| 21 transaction rules, history check and audit | Pass, 366,998 attempts | Pass, 391,454 attempts |
| Slowest ring | 0.94 s of 8,628 | 1.04 s of 9,125 |
| `HOT_REPLICAS` | **One server has all three** | Pass |
| `GROWTH`: most replicas on a server, mean 12 | 19 | **29** |
| `THROUGHPUT`: failing windows | **1 of 365:** 2,410 of 2,679 | **1 of 367:** 2,291 of 2,640 |
| `CONNECTIONS`: median at 9 and 24 servers | 6, 6 | **9, 13** |
| The other 19 fleet rules | Pass | Pass |
| Private payments judged, with and without the placement group | 8,147 and 521 | 8,331 and 566 |
| Rebuild of 18 replicas: first and last move after the kill | 21.0 s, 27.2 s | 20.0 s, 24.1 s |
| Repair moves in the two zone outages | 0 | 0 |
| Idle messages a second: median at 9, 24 and the grown 18 | 160, 161, 160 | 161, 161, 160 |
| Threads, likewise | 38, 38, 36 | 38, 38, 36 |

The causes below come from reading the code, and were not isolated.

1. **Hot replicas stay together.** Their leaders separated within 12 s. Their common server shed three cold replicas and then stopped, probably because it was no longer 1.5 times its zone's median. The second run passed with hot shards that started on the three overloaded servers.
2. **Splits stall payments.** Up to 16 growth splits start together. The worst second committed 377 and 295 of about 500 payments, and the slowest payment took 1.3 s. None failed after retries.
3. **The first servers shed replicas slowly.** `BalancePlanner` moves a replica only if the server has no leadership to transfer. In the second planted build, whose bugs are elsewhere, one server went from 33 replicas to 32 in 35 s, and from 9 leaderships to 1.
4. **The clock check opens connections.** Since `415b0ab`, `WallClockGuard` queries two further servers every 100 ms until one answers, and those connections stay open.
5. **A removed server reported itself ready** while it refused every transaction as "shutting down". `fcb9e64` addresses this; the observation was not repeated.

The last came from a single run of `84a90ca` outside the command, with ledger payments. Its other steps behaved as documented: growth from one server and one zone to five and three, the refusal to empty a zone, a return after a rebuild, a rebuild forced by `remove`, `vouch`, and repeated `remove` and `split --slot`.

### Can the fleet rules fail?

Two scratch builds of `9a01577` had planted bugs, the second those of the last three rows.

| Planted bug | Failing rules |
|---|---|
| Three shards a server | `GROWTH` |
| Load ignores commits | `HOT_LEADERS`, `HOT_REPLICAS` |
| Half the rebuild delay | `REBUILD` |
| No cluster limit on moves | `THROTTLE`, with 12 at once |
| Two replicas may share a zone | `ZONES`, `ZONE_LOSS`, `SCHEDULE` |
| Every report also queries all servers; a thread per peer | The three `IDLE_*` rules, `CONNECTIONS` |
| No guard for the loss of a zone | `ZONE_LOSS` |
| Admission needs the placement leader | `PLACEMENT_DOWN`, 325 of 330 |
| A server exits | `NO_CRASH` |

No planted bug exercised `JOIN`, `REFUSAL`, `DRAIN`, `REMOVE`, `DISK`, `AVAILABLE`, `AUDIT` or `HEALTHY`.

### Mistakes in the fleet check

- `THROUGHPUT` was meant to require 90% of the payments, but the timeline's arrivals include 6% reads, so it requires about 96%. Both failing windows would pass the intended limit, at about 96% and 92%. The limit was kept, and only its description was corrected.
- In the first planted build, a failed phase left servers stopped, and a later phase raised an assertion before any report. Its events were checked separately. Such a run now ends with a report.

## Recheck after the fixes

A model that wrote neither the product nor `checks/` ran the fleet check once on each of three commits, with `checks/` unchanged since `aef20f0`.

**All three runs are `PASS`.** The later ones followed fixes to the counter windows. Each used 12 CPUs of a shared machine, and unrelated simulations used those CPUs in the last 4 minutes of the first.

| | `8ace1b9` | `370a560` | `152f0ee` |
|---|---|---|---|
| Attempts, with no violation of the 44 rules | 404,770 | 431,499 | 426,203 |
| `HOT_REPLICAS`: servers with the nine hot replicas | 9 | 9 | 9 |
| `GROWTH`: most replicas on a server, mean 12 | 19 | 20 | 20 |
| `CONNECTIONS`: median at 9 and 24 servers | 6, 6 | 6, 6 | 6, 7 |
| Rings: p99 and slowest | 0.22 s, 2.37 s | 0.19 s, 3.13 s | 0.16 s, 2.48 s |
| Failed benchmark payments, of about 300,000 | 62 | 0 | 105 |

One ring in each run lasted over 2 s. It closed as a zone's output was blocked and ended with `UNAVAILABLE`; `BREAK_TIME` does not count time among unreachable servers.

### Defects in the counter windows

All were found by reading `8ace1b9` or its fix `370a560`, and reproduced in the simulator with a window of 21. None gave a wrong answer. K is a locked key on the shard of the unlocked counter F.

| Scenario | `8ace1b9` | `370a560` | `152f0ee` |
|---|---|---|---|
| 21 commits write K and add to F. Another adds only to F. | **`LOCK_TIMEOUT`** at its 5 s; 5 ms behind 20 commits | 5 ms | Not run |
| Likewise behind 100 and 500 commits | Not run | 381 ms, and **`LOCK_TIMEOUT`** at 5 s | 5 and 381 ms |
| Behind those 21, two commits each write the other's locked key. Neither has sent a prepare, so the detector sees no edge. | **`DEADLOCK` after 9,526 ms** | `DEADLOCK` after 4 ms | Not run |
| Those two add to two locked counters, and the first is released after 1,150 ms. The first fix's limit of 1.25 s restarted for each window. | Not run | **`UNAVAILABLE` after 2,422 ms** | `UNAVAILABLE` after 1,269 ms |
| A commit waits for a window and then for a lock, with a 10 s lock timeout | `LOCK_TIMEOUT` after 19,043 ms | The same; now documented | The same |

A window can still hide a cycle for up to 1.25 s before detection starts. A long ring on slow links might then exceed 2 s in total; that was not tested.

Reading found no leaked slot and no unsafe reentrancy: every end of a transaction leaves the queue and returns its slots before the reply is sent. `CounterWindowTest` gained cases for a closed connection, lost blocking notices, a split, two windows and a backlog of 500. The first one's draft expected a closed connection to roll back commits in progress, and failed. They have always run to their end, so it now requires exactly 200 adds instead of 100.

### Joint membership and pre-votes

No safety defect was found.

- Every joint quorum is a majority of the membership before it, and intersects every quorum of each permitted successor. Elections, commits, read confirmations and the leader's step-down use the same quorums.
- Recovery asks all members and counts no quorum. The outgoing voter is listed among the learners, but does not get a learner's shorter recovery.
- Forks, snapshots and tombstones copy both lists in order. The map gets only the real learners.
- A stale pre-vote can only start an election. The real votes have a new election id, and are still voided.
- `probekv status` says that an election needs 3 of a joint membership's voters, although the two that stay suffice.

`JointRecoveryTest` adds a stale read, an empty and an old disk, power loss, a snapshot and a split. Its cases failed for both planted bugs: a fork that drops the outgoing voter's mark, and a recovery that ignores one silent member. 500 new fault seeds each from 91000000 and -92000000 passed on `8ace1b9`.

### Changed tests since `9a01577`

The variants below ran in scratch copies of `8ace1b9`.

| Change | As strict? |
|---|---|
| `TwoShardFixture`, and half of `FaultSimulation`'s seeds, allow any clock lead | Yes; the guard would hide their skew. The commit tests also pass with the guard, and all 175 cases of `FaultSimulationTest` with the halves exchanged. The guard draws a random number, so seeds that once failed no longer replay the same faults. |
| `RaftSimulation` promotes with an outgoing voter | Yes, with the same invariants. Its 114 cases also pass with only plain promotions. |
| `SimLoop`, `SimPayments` and `SimTarget` were refactored | Yes. The default CPU model keeps one round a turn, and the draws and the audit are the same. |
| `Machine` counts a pause during a turn as busy time | Yes. No cost changed, only the utilization that the balancer sees. |
| The fleet audit waits for prepared transactions | The balances are still exact, and a prepared transaction that never ends now fails. But resolution may take 60 s instead of 5. `SimFleetTest` and `SheddingTest` also pass without the wait. |
| `CounterWindowTest` has 8 loops, not 4 | Yes. The window is still 21, and no assertion changed. |
| `SheddingTest` slows loops, not whole machines | **No; the fault is milder.** The drafts were never committed. Reconstructed with machines 10 times slower, both cases fail: the straggler leads 0 shards, not 1, and three servers make 3 transfers, not 0. Such machines are stopped 62% of the time, so those counts are not a fair requirement, but the audit under that fault was lost. |
| Its three servers are 8 times slower, not 10 | No, and unnecessary: it passes with loops 10 times slower, which is restored. |
| "Does not return" uses scripted reports | Exact for the planner, but **it has no real reports, transfers or audit.** |
| `CodecFuzzTest` expects peer protocol 3 | Yes; the text is exact. |
| `checks/` was refactored, and the fleet check reports after a failed phase | Yes. No limit, schedule or seed changed, and such a phase fails `SCHEDULE`. |

The other edits add cases or follow a changed signature.

`SlowMachineTest` restores the audit after both drafts' faults, once the machines have recovered. In a scratch variant they stayed slow. The tenfold case passed, and the twentyfold case failed the audit's new wait. Every client had its answer, but that machine's pauses exceed 100% of the time, so it never learns that it lost its leaderships, and its 27 prepared transactions were counted.

### On real processes

Two clusters of four servers ran once each, and were upgraded to `8ace1b9`.

| Step | Stopped by SIGTERM | Stopped by SIGKILL |
|---|---|---|
| `9a01577` writes 20,000 keys, splits a shard and is stopped under load. The new build starts. | All keys and 4,854 acknowledged payments | All keys and 4,567 acknowledged payments, and 11 unacknowledged ones |
| The payments' counter equals their records | Yes | Yes |
| 3,000 transactions add to a counter that is locked for 4 s | 2,286 window delays; all commit | 1,708 delays; 2,389 commit, and 611 get `OVERLOADED` |
| The sum and the records match the acknowledged adds | Yes | Yes |
| `/ready` after `remove`, and throughout a restart | 503 | 503 |

The 611 refusals came while the counter was locked. Their messages were not recorded, so their source is unknown.

Both were repeated on `152f0ee`, with 7,715 and 7,571 acknowledged payments. Every check passed again, and all 3,000 adds committed in both clusters.

## Tokens, stripes and shard time

A model that wrote none of the product listed the promises that are new since `eea03ff`, and checked each from outside.
Other work kept the 32-core machine at a load of 20 to 65, so the times below are pessimistic.

| Promise | Check |
|---|---|
| A token works on any server. A resent commit gets the true outcome, also if a rollback or the deadline races with it. | `RESEND` |
| `TXN.EXEC` repeats its outcome, a decline too, and refuses other operations | `RESEND`, `MISMATCH` |
| A striped counter is a plain key for adds, floors, overflow, conditions, puts, deletes and TTLs | `STRIPED` |
| Reads, scans and restored backups see all stripes at one time | `MIRRORED` |
| No wall clock affects a TTL or a snapshot | The expiry and snapshot rules, with three wall clocks stepped between -600 s and +1 h |
| Validated declines, conditions, digests and deadlines in both interfaces; direct lock steps | `probekv check` and the benchmark's audit. No rule tells a direct step from an ordinary one. |
| Deadlocks break within 2 s, and only real ones | The ring rules |
| Disconnects, `kill`, identities, lost disks, `restore`, upgrades | [Single cases](#single-cases) |

One client owns each hot counter and resends until it has every outcome, so a model predicts each reply exactly, even
at the floor. Concurrent owners would allow only bounds. A key of over 256 bytes is never striped, so such a mirror gives
concurrent readers and backups a reference.

### Fault runs

`python3 -m checks.faults` loads six servers for 180 s. It applies a kill, four pauses, an isolation, three splits, a cut link,
an empty and an old disk, a one-way cut of a zone, a zone's reboot, and a kill and a reboot of all. Each row ran once.

| Commit | Seed, benchmark client | Attempts | Rings, slowest | Result |
|---|---|---|---|---|
| `b01bf88` | 1, Java | 164,368 | 2,474, 1.31 s | 480 `ERROR_CODE` violations from a mistake in the checker; then pass |
| `4b2390e` | 2, RESP | 108,918 | 2,069, 2.57 s | Pass. The slowest ring's coordinator was cut off. |
| `66a0288` | 3, Java | 204,863 | 3,030, 0.99 s | **Fail:** 6 `EXPIRED` violations |

- The mistake: the new workload commits after its own rollback, which gets `ERR` and applies nothing. `ERROR_CODE` now accepts
  that reply only if a rollback of the same token was sent before it.
- `mutate` made all 25 rules report on the first record.
- `probekv check` with all of its own faults passed on `b01bf88`: 150 s and 48,413 commits.
- Ten counters alone, with shorter bursts and 34 random faults in 150 s, passed 71,655 `STRIPED` and 2,747 `MIRRORED` cases on
  `feb98ad`, with over 150 restripes.

### Findings

**A leader change delays expiry by the whole election.** Two keys expired about 0.7 s late, where the guarantees allow the time to
replicate one entry. On one shard, pausing the leader right after a write with a TTL made another key 0.45 to 0.54 s late, which was
the election time. After a write without a TTL it was 0.04 to 0.06 s. A follower sets its clock back when it applies an entry, and
it applies a failed leader's last entries only after the election. No key expired early.

**Sampling every seventh add misses hot counters.** Commands that add to seven counters of one hash tag in a fixed order striped one
of them; with six or eight, all were striped. A first reproduction failed, because its idempotency keys were on other shards.

**A value that `eea03ff` stored can still pass for a record.** After the upgrade, `runIdempotent` on its `Settled` returns `ettled`
and skips the function. The client guide states this limit.

**Rings of 10,000 depend on the JVM.** Three at once took up to 2.01 s on one loop, with a 400 MiB heap and no optimizing compiler.
With 2 GiB and the default compilers, four took 0.21 to 0.43 s. Three rings of 3,000 that followed partitions ended by a lost lock.

`LOCK_TIMEOUT` still expects 1.8 s of a plain command, which now waits 1.3 to 1.6 s. No run had such a case, and the rule is unchanged.

### Single cases

These ran once each on `b01bf88` or `feb98ad`, mostly on three servers.

| Case | Result |
|---|---|
| redis-py 7, Jedis and ioredis: pools, dropped connections, a key locked for 7 s | All 480 cases of `checks.clients` pass |
| Five kinds of waiting write whose client disconnects; a deadline; `kill` | None applies |
| A duplicate of server 3 on an empty or copied directory, the first running or paused | One process exits; all 60 writes survive in all four |
| Another cluster's server at a member's address | `status --check` fails; 30 new clients all write to the right cluster |
| `init` on a wiped server with seeds | Refused while they are down; joins otherwise |
| Two lost disks; `vouch` for an empty or an old disk | Stopped until `accept-loss`; refused |
| 10-minute TTLs with one clock ahead, one behind, two ahead and all ahead, and restarts | No key lost; expiry continues after the correction |
| A key that is due while locked; 300 `MULTI` blocks on an expiring key | One state each |
| Sequential writes under a slow clock | None of 1,098 snapshots has a later write without the earlier |
| Repeats and declines while each server in turn is cut off | No wrong decline among 54 payments in each interface |
| An `Error` or a checked exception after an early-released read | All 50 whose writer failed ran again; all 22 others were thrown |
| 36 cycles on overwritten keys through a cut-off server | `UNAVAILABLE`, never `DEADLOCK` |
| `runIdempotent`: its own key, `Settled`, `commit()`, another digest, surrogates | Refused without effect |
| A null cursor; 40 cancelled futures; an idle client whose servers are all replaced | No other transaction fails; no leak; it recovers |
| `bench --connect`, `check --connect` and `restore --overwrite` beside a user's key | Unchanged; the restore is refused |
| 34 sequences of plain commands on hot keys, 22 of them striped | The same replies as on cold keys |
| `upgrade-storm` with 4 and 1,000 clients, on `66a0288` | 2,162 and 3,321 commits in 10 s; no payment fails. With 1,000, 88 upgraders fail. |
| `eea03ff`'s directories after SIGKILL under load and a split; its backup | All 5,537 and 2,928 acknowledged payments, with TTLs and records |
| `eea03ff`'s Java example and client calls | They compile and run; the calls also run without recompiling |

## Late expiry, checked again

These are runs of `checks.faults` on six local servers, by the author of the fixes. Each pass follows a change to the server, not a repetition on the same build.

| Build | Seed | Interface | Result |
|---|---|---|---|
| `1e036e7` | 3 | Java | Fails: 4 keys expire about 0.6 s late |
| `19662cd` | 3 | Java | Fails: 2 keys expire 0.45 s late |
| `3067caa` | 3 | Java | Passes |
| `d506e64` | 4 | RESP | Passes |

The cause of the last failure was inferred from the code, not traced.

## Two test suites on one machine

`FormatVersionTest.serverKilledUnderLoadKeepsEveryTransactionWhole` failed in two suites that ran it in the same seconds. Its fixture has a fixed server identity, and the identity lock and the sync counter file are per machine. One suite's server was refused as a duplicate. The other's did not become ready within 120 s, probably because the first suite's cleanup deleted the shared counter file; its log was not kept. Run alone on 2 cores, the class passed twice, in 14 s and 18 s. Two suites on one machine can still collide in this test.

## Commit attempts, the change feed and restores

A model that wrote none of the product listed the promises that are new since `c272b4d`, and added `checks/settlements` for those without an independent rule. No existing rule, limit or schedule changed.

| Promise | Rules |
|---|---|
| The five promises, isolation, expiry, tokens and resends | The 26 rules of `checks`, the history check and the benchmark's audit |
| A commit that is withdrawn and repeated behind a locked counter applies once and whole | `FEED_ONCE`, `FEED_WHOLE`, `REPLY` |
| A striped counter with concurrent debits keeps its floor, and declines only with cause | `FLOOR`, `DECLINE`, `SNAPSHOT` |
| `TXN.DECLINE`, and an exception of a Java function, rest on valid reads and leave no record | `DECLINE`, `REPLY` |
| A digest confirms only its own request, and is the same in both interfaces | `DIGEST` |
| `TXN.OUTCOME` and `getOutcome` see every acknowledged outcome | `OUTCOME` |
| A rollback cancels a waiting commit of its own connection | `ROLLBACK`, `REPLY` |
| A commit behind thousands of credits on its connection is read | `BACKLOG` |
| The feed is ordered, has each commit once across a consumer's restarts, and hides stripes | The three `FEED_` rules |
| A restore to a timestamp has exactly the commits up to it | `RESTORE` |

Not checked here: the feed's partitions, retention and TTL fields; a resumed restore; `accept-loss`; TLS; and the aborts of a shared RESP connection, apart from their codes.

### Design

The earlier counter rules have one owner per counter, because concurrent owners allow only bounds. The feed supplies the missing serial order, so every settlement's amount and every floor is now exact. A wrong feed cannot hide a wrong store: replies, snapshots and restores are compared with the same replay. The Java client runs behind a small RESP bridge, so one recorder and one set of rules cover both interfaces, and a retry may change its interface.

- `--mutate` made all 12 rules report. No bug was planted in the product.
- The first draft striped no counter: it had about 100 adds per read, and the policy needs 200. Debits are now weighted 1:2:7 over the three counters.
- The clients are a closed loop, so an outage leaves only about 25 requests in doubt.

### Local runs

Each row ran once, on 16 CPUs that other work shared.

| Commit | Run | Counts | Result |
|---|---|---|---|
| `e468f3f` | `checks.faults`, seed 5, Java benchmark, feed off | 156,013 attempts; 2,489 rings, slowest 1.19 s; 53,880 payments, none failed | Pass |
| `622fbfd` | `checks.faults --settlements`, seed 6, RESP benchmark | 148,535 attempts; 2,552 rings, slowest 1.03 s; 53,902 payments, none failed; 93,451 feed commits; over 4,000 withdrawals and 30 restripes | Pass |
| `6ee2f08` | `probekv check`, six servers, seed 7, 25 faults of all 11 kinds in 150 s | 98,196 attempts; 37,433 feed commits; 3 restores | Pass |
| `6ee2f08` | `checks.settlements` for 180 s on three servers with two loops and 6 ms between zones: 19 pauses, 14 isolations, 7 cut links and 4 one-way cuts of 0.3 to 2.5 s, 4 kills, and 13 requested splits | 88,812 feed commits; 315 declines; over 3,600 withdrawals and 28 restripes | Pass |
| `1935ff0` | `checks.faults --settlements`, seed 8, Java benchmark, at a load average of 90 | 49,080 attempts; 819 rings, slowest 2.10 s; 28,461 feed commits | Pass |

In the second run, 1,318 of the 36,000 pipelined credits got `OVERLOADED`, and none of those was applied.
In the last, 22,038 did, and so did 4 of the 13 commits behind them. The prepare limit also refuses a transaction that holds locks, as it did in `c272b4d`. Its slowest ring closed 2 s after all servers had restarted, while lock-free reads took over 500 ms, so `BREAK_TIME` did not count that time.

### Nine machines: `b3a3741`

The run was made once, with a schedule that was fixed beforehand. docs/testing.md of `f4813b2` has the counts. Servers 1 to 3 are zone a, 4 to 6 zone b, and 7 to 9 zone c. They have default options and no supervisor, and the sync counter is deleted after every power loss.

| Fault | Seconds, and server ids or zones |
|---|---|
| Power loss | 18-23 (1), 65-72 (c), 84-89 (all), 153-160 (b), 175-180 (all) |
| Pause | 30-35 (5) |
| Full partition | 40-48 (a), 197-204 (b) |
| One-way partition | 53-60 (c) |
| Two-server partition | 106-113 (1, 4) |
| Power loss, then the directory that was copied and synced at second 23 | 117-121 (1) |
| Power loss, then an empty disk | 131-135 (2) |
| Split | 40, 55, 148, 165 |
| Clock step | 146 (1: +300 s, 5: -600 s, 7: +3 s) |

```sh
python3 -m checks record --connect $ALL --seconds 215 --launcher probekv --shared-key '_bench:{merchant:0}:b' history.gz
# On the second client machine:
probekv check --connect $ALL --seconds 215 --rate 500 --seed 1 &
python3 -m checks.settlements settlements --connect $ALL --seconds 215 --launcher probekv
# On the third:
probekv bench --connect $ALL --customers 50000 --workload payments --rate 3000 --seconds 95 --warmup-seconds 0 --seed 1
probekv bench --connect $ALL --customers 50000 --workload payments --rate 3000 --seconds 95 --warmup-seconds 0 --seed 2 --target resp --skip-load
```

**All checks passed.** The independent check recorded 69,922 attempts.

- The slowest ring took 1.90 s, close to the limit of 2 s. It was not traced.
- 20,545 of the 28,121 failed RESP payments were `OVERLOADED`, and 6,812 `UNAVAILABLE`. The Java half had 42 failures. Its faults differed, and the cause of the difference was not isolated.
- One resumed `probekv changes` exited with `UNAVAILABLE` because it started while all servers were down or starting. The next one continued from the same cursor.
- Restripes and withdrawals were not counted, so only the local runs show that these workloads cause them.
- Unlike the earlier runs on nine machines, this one had no drain, damaged disk or `payments-locking`.

## Nine machines with overload: `6757dbb`

A model that wrote none of the product ran this once, with a schedule that was fixed beforehand, for 6.3 core-hours. Zones, options and the sync counter are as in the previous run. The load generator had an earlier form of a [patch](../experiments/failure-reasons.patch) that counts error messages; the servers had none. The hosts stole 2.3 to 4.9% of each server's time.

| Fault | Seconds in the Java half | In the RESP half |
|---|---|---|
| Spike to 40,000/s | 60-75, 110-125 | 260-275, 310-325 |
| 3 ms of delay and 12 ms of jitter on all servers | 103-134 | 298-329 |
| Power loss | 20-25 (1), 91-98 (c), 121-126 (6), 164-169 (all) | 215-220 (2), 286-293 (b), 316-321 (8), 359-364 (all) |
| SIGKILL | 32-36 (4), 65-69 (8) | 227-231 (7), 260-264 (3) |
| Pause | 41-46 (5), 113-117 (3) | 236-241 (9), 308-312 (4) |
| One-way partition | 49-55 (c) | 244-250 (a) |
| Full partition | 78-86 (a; clients reach it) | 273-281 (b; clients do not) |
| Two-server partition | 136-143 (1, 4) | 331-338 (6, 7) |
| Power loss, then another disk | 146-150 (1; copied and synced at second 25) | 341-345 (2; empty) |
| Split | 57, 107 | 252, 302 |
| Clock step | | 300 (1: +300 s, 5: -600 s, 7: +3 s) |

The three checks ran as before, with `--seconds 385`. Their second 0 is second 3 or 4 of this table. The second benchmark had `--seed 2 --target resp`.

```sh
probekv bench --connect $ALL --customers 50000 --merchants 200 --wallets 5000 --fee-accounts 2 --skip-load --warmup-seconds 0 \
  --rate 3000:45,40000:15,3000:35,40000:15,3000:55 --seed 1
```

| Check | Cases | Violations |
|---|---|---|
| `DURABLE`, `ABORTED` | 2,751 commits, 4,800 aborts | 0 |
| `ATOMIC`, `CURRENT`, `ORDERED` | 3,275 snapshots, including those of 6 backups; 3,235 for `ORDERED` | 0 |
| `EXACTLY_ONCE`, `DUPLICATE`, `LATE_REPEAT` | 2,086, 1,513 and 706 | 0 |
| `DECLINE`, `NO_DIRTY_READ` | 1,404 and 2,531 | 0 |
| `COUNTER`, `REGISTER`, `STRIPED`, `MIRRORED` | 4,260, 4,759, 11,495 and 111 | 0 |
| `RESEND`, `MISMATCH` | 2,704 and 882 | 0 |
| `BREAK_TIME` | 1,225 rings; p50 167 ms, p99 1.55 s. Six took 2 to 2.67 s, while reads of their keys failed or were slow. | 0 |
| `TRUE_CYCLE`, `ONE_VICTIM`, `NO_FALSE_DEADLOCK` | 1,291 victims, 1,258 rings, 12,420 attempts | 0 |
| `LOCK_TIMEOUT` | 1,491 | **4** |
| `ERROR_CODE` | 37,343 | 0 |
| `NOT_EXPIRED`, `EXPIRED`, `STAYS_EXPIRED` | 3,794, 1,277 and 3,091 | 0 |
| `RECOVERED` | 1,198 final reads | 0 |
| Settlement check: the feed, replies and restores | 61,655 commits, 93,016 requests, 3 restores | 0 |
| Its `DECLINE`, `OUTCOME`, `DIGEST`, `ROLLBACK`, `BACKLOG` | 659, 3,488, 177, 53 and 20 | 0 |
| History check | 41,962 attempts | 0 |
| Benchmark audits | 846,233 Java and 647,944 RESP payments | 0 |

**The independent check's verdict was `FAIL`,** with four `LOCK_TIMEOUT` violations in 89,468 attempts. The other checks and both audits passed. The servers counted at least 109 restripes and 152,738 withdrawals.

### The violations

| Second of the record | Command | Waited | A `TXN.EXEC` with a condition on its key |
|---|---|---|---|
| 179.27 | `DEL` | 1,774 ms | Had just got `OUTCOME_UNKNOWN`, after the power loss of all servers |
| 240.79 | `SET` | 1,737 ms | Ran from 240.80 to 242.47, into a one-way partition |
| 240.96 | `SET` | 1,698 ms | Ran from 240.96 to 242.86, into the same partition |
| 269.41 | `SET` | 1,760 ms | Ran from 269.41 to 272.06, into a full partition |

The rule was wrong. A plain command waits 1.3 s, and the rule accepted that only in the workload that holds a key on purpose. It now also accepts it for a `SET` or `DEL` if a recorded `TXN.EXEC` on its key was unanswered, or had an unknown outcome, for 1.3 s of that wait. The same record then passes. All four violations return if those requests are removed from the record, or if the replies are moved to 1.2 s. The run was not repeated.

### Overload

None of this breaks a promise. Faults overlap every step, so no cause was isolated.

| | Java | RESP |
|---|---|---|
| Committed/s in the spikes | 14,356, 13,368 | 4,760, 5,816 |
| Failed, of 1.6 million | 803,768 | 1,027,784 |
| Failed with `ABORTED` | 1 | 25,381 |

- Of the RESP `ABORTED` failures, 25,209 say that a lock wait delayed the other commands of the connection. 451,484 other failures were the generator's own limit on unfinished payments.
- After the second Java spike, each second's p99 was 10 to 29 s for 19 s, although p50 was under 200 ms after 6 s.
- **A Java backlog drained slowly after the restart of all servers.** With no new arrivals, commits fell from 5,613 to 153 a second, and 5,963 payments failed as "too busy". Five servers were then under 60% busy, and two over 80%. The other checks were still running.

## Nine machines again: `bffeb33`

A model that wrote none of the product ran the check once on release 1.0.0, for 6.0 core-hours. The machines' sizes, schedule, commands and seeds were those of the [previous run](#nine-machines-with-overload-6757dbb), and no program had a patch. docs/testing.md has the counts. The hosts stole 1.8 to 6.1% of each server's time.

**The independent check's verdict was `FAIL` under the earlier rule,** with one `LOCK_TIMEOUT` violation in 92,378 attempts. The other checks and both audits passed. The rule was corrected afterwards, and the same record passes it. The run was not repeated.

### The violation

Attempt `t38220` sent six `MSET` commands for two keys, and an `MGET`, in one pipeline to server 4 at second 65.92 of the record. That was in the first spike, as server 8 restarted after SIGKILL.

| Command | Answered at second | Reply |
|---|---|---|
| Fourth `MSET` | 68.14 | `OK` |
| Fifth `MSET` | 69.99 | `OUTCOME_UNKNOWN a shard did not vote within the timeout` |
| Sixth `MSET` | 71.67 | `LOCK_TIMEOUT shard 14 did not grant a lock within 1300 ms` |
| `MGET` | 72.09 | The fourth value in both keys, as in the final read |

No other attempt on these keys was answered after second 68, apart from the final read. So the sixth command probably waited for the undecided fifth; the servers' locks were not recorded. It ended 1.68 s after its predecessor, which agrees with docs/resp.md: a wait of 1.3 s, and an end within 2 s of its start.

The rule accepted that wait only for a `SET` or `DEL` behind a `TXN.EXEC`, so it was still too narrow. It now accepts it for a `SET`, `DEL` or `MSET`, and also for 10 s after such a write to a common key got `OUTCOME_UNKNOWN`. A model that did not write the correction [reviewed and tightened it](test-changes.md#the-lock_timeout-rule-after-bffeb33).

### Overload

None of this breaks a promise. Faults overlap every step, and each commit ran once. The figures of `6757dbb` are in parentheses.

| | Java | RESP |
|---|---|---|
| Committed/s in the spikes | 16,074, 10,585 (14,356, 13,368) | 7,203, 7,347 (4,760, 5,816) |
| Failed, of 1.6 million | 758,340 (803,768) | 1,027,743 (1,027,784) |
| Failed with `ABORTED` | 5 (1) | 10,599 (25,381) |
| Failed in the last 55 s at 3,000/s, with the power loss of all servers | 8,173 | 38,925 |
| p99 in that step | 30.2 s | 14.3 s |

In the settlement check, 5,205 of 66,026 backlog credits got `ABORTED`, against none before. Their messages were not kept. RESP [aborts queued commands](../../docs/resp.md#pipelines-and-shared-connections) that delay others, but the cause was not isolated.

## Nine machines with duplicates and mixed versions: `7d16517`

A model that wrote none of the product ran each schedule once. The schedules were fixed beforehand, and no rule was changed. There were nine servers, four clients and a spare machine, each with two cores. The hosts stole 3.2 to 7.0% of each server's time. **Every check passed on these machines. A local rehearsal [failed one case](#the-rehearsals-violation).**

The promises are those of docs/guarantees.md, and docs/testing.md maps them to rules. The recent features are covered as follows.

| Feature | Checked by | Evidence that it ran |
|---|---|---|
| Tokens and resends | `RESEND`, `MISMATCH`, `EXACTLY_ONCE`, `ROLLBACK` | Their cases |
| Stripes | `STRIPED`, `MIRRORED`, the settlement check | At least 263 and 249 restripes |
| Direct locks | The history check's Java clients, and the audits | None: no metric counts them |
| Wrong clocks | The expiry rules, `CURRENT`, `FEED_ORDER` | `date` on the servers |
| Duplicate identities | All checks, and a second recording at the original and its copy | The servers' exit codes |
| Feed and restores | The settlement check, and the ledger rules on 13 restored backups | Their cases |
| Mixed versions | All checks, and a history check with the next release's client | The logs name each component that `NextRelease` adds, except `TxnOptions.required` |

### Schedules

The first schedule repeats [that of `6757dbb`](#nine-machines-with-overload-6757dbb), with its commands and seeds. The scripts were written anew, and the checks started at second 0 of that table instead of 3 or 4.

The second used a new store. Its clocks were wrong from the start (1: +300 s, 5: -600 s, 7: +3 s), and were corrected at second 260. Servers advertise names from a file (`-Djdk.net.hosts.file`), so a name can resolve differently in each zone.

| Second | Step | Result |
|---|---|---|
| 8, 16 | A copy of server 5 starts on its machine, and then on the spare. | Each exits: another process answers. |
| 26-34 | The copy starts beside the paused original. | It exits: the sync counter is in use. |
| 42-60 | Server 5 is cut off from the servers, but not from clients. The copy starts on the spare. Only zone a and one client resolve the name to it. | The copy acknowledges 338 of the second recording's commits, and the original none. The original exits with code 70 about 1 s after the partition. |
| 70-72 | The spare loses power. The original restarts with its old sync counter. | It rejoins. |
| 86-102 | Server 8 is paused, and a copy starts with another counter directory. | The original exits with code 70, 0.7 s after it resumes. |
| 110-114 | That machine loses power, and starts on the original directory. | It rejoins. |
| 135-175 | Servers 1, 2, 4, 7 and 5 are upgraded, 10 s apart, without waiting for healthy shards. | |
| 185-190, 208-213, 235-240 | Power loss of zone b, of server 1 and of all | |
| 258 | `upgrade finalize` | Refused; it names servers 3, 6, 8 and 9. |
| 266, 277-282 | Server 2 is rolled back after SIGTERM, and servers 4 and 7 together after power loss. | |
| 304-364, 376 | The seven old servers are upgraded. `upgrade finalize` | Version 2 |
| 408-411 | Server 3 loses power, and starts with the old release first. | That exits with code 1: it is too old. |
| 432-437 | Power loss of all | Healthy at the end |

Splits were at 170, 225, 355 and 422. The load was `payments-locking` at 1,500/s for 120 s, and then `payments` at 3,000/s through the Java client (146-276) and RESP (310-460). Each had a spike to 40,000/s (206-226, 385-405).

### Results

| Cases | First | Second | Second, at the duplicates |
|---|---|---|---|
| Attempts | 140,753 | 185,602 | 58,340 |
| `DURABLE`, `ABORTED` | 5,458, 8,175 | 7,880, 11,939 | 2,407, 4,382 |
| `ATOMIC`, `CURRENT` | 5,190 | 7,202 | 1,724 |
| `RESEND`, `STRIPED` | 4,265, 22,179 | 5,689, 21,373 | 1,855, 6,247 |
| `TRUE_CYCLE` | 2,143 | 3,533 | 965 |
| Ring break time: p99, maximum | 1.10 s, 2.55 s | 0.70 s, 1.62 s | 0.50 s, 1.22 s |
| `LOCK_TIMEOUT` | 1,660 | 2,130 | 511 |
| `NOT_EXPIRED`, `EXPIRED` | 5,503, 1,895 | 7,912, 2,173 | 2,237, 780 |
| Commits in the feed | 82,035 | 128,041 | |
| History check | 45,422 | 65,755, and 33,324 with the next client | |
| Audited payments | 1,662,842 | 1,253,502 | |

In `mutate` mode, all 26 rules rejected their corruption of each of the three records, and all 12 settlement rules that of both.

Two runs of `restore --prefix` started at seconds 201 and 386. A scan found all 400,000 keys right. But they took 100 and 112 s, of which their progress lines cover under 10 s, and no concurrent backup was refused. So they probably spent the spikes in the scan that checks for existing keys, and **their writes missed the spikes**. The next run corrects that.

These observations break no promise. Faults overlap every step.

- In the first schedule's spikes, Java committed 22,167 and 14,887/s, and RESP 6,345 and 8,485/s. Of 1.6 million payments each, 614,075 and 1,034,054 failed.
- `payments-locking` committed only 279/s. With two fee accounts, the offered rate was an overload throughout.
- Of the backlog credits, 25,687 of 66,030 and 14,351 of 87,036 got `OVERLOADED`, nearly all for a shard's unanswered commits, and outside spikes too. In the second schedule, 2,838 credits of one pipeline got `ABORTED` during the upgrade.

### The rehearsal's violation

The second schedule was first run with `22ea6f2` on three local CPUs, with SIGKILL for power loss. `LOCK_TIMEOUT` failed in one of 2,023 cases, 15 s after the restart of all servers. Two connections each sent six `INCRBY` commands for one key:

| Connection | Command | Could start at second | Answered | Reply |
|---|---|---|---|---|
| B | Third | 255.12 | 256.22 | The value |
| A | Sixth | 255.64 | 257.23 | `LOCK_TIMEOUT shard 12 did not grant a lock within 1300 ms` |
| B | Fourth | 256.22 | 256.97 | The value |
| B | Fifth | 256.97 | 258.61 | `OVERLOADED shard 12 admits no new transaction to the lock queue` |

The first guess was a slow holder, and a rule that wrongly demands 10 s of an `INCRBY`. But B's fourth command passed A's sixth. `ContentionAdmission` defers a first lock on a stalled key until the pool grants a permit, even if the key becomes free. Later requests find the key free and unmarked, until the pool's reply marks it.

A temporary test on `FullPoolFixture` reproduced this: two requests passed while the reply was withheld, none afterwards, and the deferred one timed out on a free key. The rehearsal's locks were not recorded, so its cause is inferred. `ContentionAdmissionTest` requires the deferral, and docs/load-control.md now describes it. Neither the product nor the rule was changed, so the rule can fail this way again.

In the same rehearsal, a copy replaced its running original instead of exiting, and no other rule failed for the main recording. On less busy CPUs it exited, so the probable cause is the 1 s timeout of the address check. The recording at the duplicates failed `RECOVERED` there, because its final reads went on through the upgrade and to the stopped copies. That was the script's mistake, and it was corrected before the real run.

## Nine machines with a restore in a spike: `470dc38`

The same model ran one more schedule, of 340 s, after further fixes. **The independent check's verdict was `FAIL`,** with four of 1,412 `LOCK_TIMEOUT` cases. Every other rule, the recording at the duplicate, the other checks and both audits passed. docs/testing.md has the counts. No rule was changed, and the run was not repeated. In `mutate` mode, every rule rejected its corruption of the main record or the settlement record.

| Step | Seconds, and server ids or zones |
|---|---|
| `restore --prefix` of 2,000,000 keys | Writes from 16 to about 63, and compares until 109 |
| Spike to 40,000/s | 23-93 (Java), and 15 s from about 188 (RESP) |
| Power loss | 22-27 (1), 45-52 (c), 72-77 (all), 150-154 (8), 212-217 (all), 308-312 (2, then an empty disk) |
| Clock step | 35 (1: +300 s, 5: -600 s, 7: +3 s) |
| Split | 30, 190 |
| Full partition | 108-116 (a) |
| A copy replaces its paused original | 126-144 (8) |
| Upgrade, rollback, upgrade, finalization | 172-196 (1, 4, 7, 2), 232 (4), 240-280 (the rest), 294 |

The restore wrote about two thirds of its keys in the spike, and needed no `--resume`. A scan through RESP found every key right. Payments committed only 4,768/s in that spike, which also had three power losses.

### The four violations

At second 239.30, 22 s after the restart of all servers, two connections sent pipelines of `MSET` for the same two keys to server 6. Three other `MSET` commands for those keys committed slowly, with replies at 240.48, 240.80 and 241.16. The last of these replies was `OUTCOME_UNKNOWN`.

Each pipeline's first command got `LOCK_TIMEOUT` at 240.94, which the rule accepts. Its second and third got the same reply within 30 microseconds, which the rule rejects, because a command's wait starts after its predecessor's reply. No read returned their values.

That matches `AutocommitExecutor.timeoutsByKey`: after a retryable error, later commands of the batch on those keys get it at once, so that each does not add a timeout. It is deliberate, but docs/resp.md of that commit does not say so, and the message names a wait that those commands did not have. None of the five promises is affected.

Server 5 also logged a `RejectedExecutionException` as a warning, for a connection that arrived during its shutdown.
