# Design review

The code was written in parallel, one area at a time. This review was made by a model that had written
none of it. It read `core`, the client, the CLI, and most of `server` and `bench`. The whole tree was searched for unused methods, long
methods, duplicated lines and everyday words.

## Against the style examples

| Example | Finding |
|---|---|
| No I/O in the core | Holds, and `LayeringTest` checks it. |
| One seed, one workload | Holds. The simulator and real processes share `PaymentWorkload` and `CheckWorkload`. Rare paths have no markers of their own: coverage comes from message types and counters. |
| Bounded queues, short functions | No file had more than 400 lines, and two methods had 50 or more. `Splitter`'s deferred calls and `SnapshotReader`'s ceiling waiters are bounded only by a timeout and by admission control. |
| One class per role, checked dependencies | The build checked modules and cycles, but not which core package may use which. It now does. |
| Time as an argument, process tests apart | Holds in the core. The process tests share a module with the simulator. |

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| `/ready` returned 200 on a wiped or just initialized server, because it had no replica that could be unready. A script that replaces disks in turn could wipe a second server too early, and `cluster start` could return before the elections. | Reading | After a start, readiness needs a replica of every shard that the map assigns. |
| Under lasting overload, a few asynchronous transactions retried for their whole 30 s. The budget's constant refill of 50 tokens a second feeds about 18 transactions at the longest backoff. | `overloadRetriesStayWithinTheBudget` timed out in both of the first two full test runs | At most 16 such retries per transaction. The test is unchanged. |
| On 50 ms links, admission refused first locks behind a queue that was old but short. | Two cases of `ResolutionTimeTest` | It also requires more than 128 waiting transactions. The tests are unchanged. |
| With TLS, `probekv check` sent its splits in plaintext, so it split nothing and still passed. | Running it | It uses the cluster's credentials. |
| A mistyped `--server-option` was reported by the suggestion that followed the error, without its name. | Running it | The error line is quoted. |
| `--base-port 0` meant 7400, so the examples' check used fixed ports. | Reading | 0 selects a free range. |
| `status` said "lags by 0 entries" for a follower with a full disk, and "recovering: recovering:". | Reported; reading | It names the disk. |
| Temporary clusters left their sync counters in `/dev/shm`. | Reported | They delete them. |
| A client without TLS was told only "connection closed" by a server with TLS. | Running it | The message suggests TLS. |
| A cluster id was printed in three formats. | Reading | One function formats it. |

## Structure

- `LocalCluster` also polled processes and walked directories. Those are now `ServerWaits` and `FileTrees`.
- Merged: three ways to run a command in tests, two frame writers, two message filters,
  two parsers of RESP error codes, two copies of the payment shares, five range checks.
- Deleted: `ShardRouter.suspectLeader`, whose only caller needed the placement group alone; an exit
  code that could not occur; `ShardDetector`'s router argument; the client's SLF4J dependency; unused accessors.
- Left: the `with` methods of the option records, and the three accessors that `LockOwner` and
  `TrackedTransaction` have in common. A shared base class would couple coordinator and lock table.
- "Found a cluster" read as the past tense of "find", and is now "initialize".

`StalledLockMonitor`'s sort of parallel waiters was read separately. It only reorders a queue, so it cannot
cause a phantom, and it stops after any grant. A moved waiter also passes the single-key waiters in
between, even those that block others; only fairness suffers.

## Changed tests

Each was checked for being as strict as what it replaced.

| Test | Change | Verdict |
|---|---|---|
| `repliesToAnEarlierRecoveryAreIgnored` | The first restart is a power loss, and the recorded replies must exist. | Stricter. With the nonce check removed, the new test fails and the old one passes. |
| `deposedLeaderServesNoStaleReadAfterPause` | It raises the ceiling and sets the clock back first. | Stricter. With the quorum round removed, the new test fails and the old one passes. |
| `vouchResumesAServerThatLostPowerWhileAnotherIsDown` | "No leader" became "no commit, and every replica is recovering". | As strict for safety, but it no longer checked that a leader without a quorum steps down. That was a defect of the product, fixed later. The assertion is restored beside the new ones, and passes. |
| `messagesPerHandoverDoNotGrowWithAQueueOfBlockersOnTwoShards` | Balancing is off, because a leader transfer had aborted waiters with `UNAVAILABLE`. | Accepted. It counts detector messages and injects no fault; aborted waiters would lower the count. It also passes with balancing on today, where no transfer happens. The limit that it showed remains: a transfer for balance aborts the shard's unprepared lock holders. |
| `LayeringTest` | It allowed `Executor` in the core. | Weaker than necessary: only the shared log needs one, to reach its loops. The rule is restored for every other package. |

The first versions of the third and fourth were never committed, so they were judged from their
authors' descriptions.

## Operations, tried as a user

These ran from the distribution archive on one busy machine, so they show behaviour, not speed.

| Part | Result |
|---|---|
| Demo outside the checkout | Passed on JDK 17 and 25. |
| Security | Certificates, a new user, a renewal and a revocation worked. Plaintext clients and insufficient roles were refused. A marker key and value appeared in neither `/metrics` nor the logs. |
| `probekv check` with TLS | Passed 75 s with all ten faults and 24,063 commits. |
| Scans | Paged and ordered within a hash tag over RESP; the Java example and `backup` scanned too. |
| Backup | Taken under 800 payments/s with the read-only role and restored into one server. The balances summed to their initial total. A truncated file was refused. |
| Expiry | 12 keys survived a `kill -9` before their time, and were absent after it and after a full restart. |
| Rolling restart | All three servers under 800 payments/s: 0 failed, and the audit passed. |
| Alerts | A real Prometheus evaluated all 13 rules. With two servers stopped, `ProbeKvServerDown` and `ProbeKvShardWithoutLeader` fired. Most metrics have no `HELP` text. |
| Client artifact | The guide's `mvn install` into an empty repository produced the Javadoc jar, and the separate example project built and ran against it. |
| systemd unit | `systemd-analyze verify` accepts it. It was not run under systemd. |

## Time of the whole check

On two CPUs shared with other work, `.ci/run` first took 11 min 11 s. With only the client compiler in
the test servers it took 8 min 42 s, with more tests but less background load, so the gain is not
isolated. Both runs had a warm Maven repository. In Maven's own JVM, the client compiler and the serial
collector cut compiling protocol and core from 53 s to 26 s of CPU (one run each).

## Second review

A model that had written none of it read every change to the main sources from `65655a5` to `8a80f36`.

### Bugs found

Each test failed before its fix.

| Bug | Found by | Fix and test |
|---|---|---|
| A server refused another release's handshake with a client reply, and the dialing server decoded its text as peer messages: `TimeoutNow` for group 1, and `PinSnapshot` for shard 112 with a timestamp 240,000 years ahead. By the code, that shard's leader would adopt the timestamp and every expiring key would expire; this was not run. The log said "unknown tag". | A mixed cluster | The dialer recognizes the refusal, and an older server gets none. `refusalByAnotherReleaseIsNotDeliveredAsAPeerMessage`, `serverWithPeerProtocolOneGetsNoReplyThatItCouldMisread` |
| Two lagging followers, such as a restarted voter and a learner, shared one credit of twice the append rate. Each read at 1.0 times that rate, so neither caught up while the group was busy. | Reading | Each gets twice the rate. `CatchUpPacerTest` |
| A RESP commit group has its first client's label, so a limit on that label gave the other clients `OVERLOADED`. | Reading | They run alone. `refusalOfOneClientsLabelDoesNotFailAnotherClient` |

Reading found no bug in deferred followers, leadership transfers, fast elections, damaged-file recovery, the key
filter, cache renewal, permit pools, the warm-up, splits or the choice of connection.

### Risks left

- The hybrid clock adopts any timestamp from a peer, so one wrong value is permanent.
- The daily verification turns damage to an unread block into a quarantine of the whole state. A cluster of one
  server then stays down.
- A permit pool lives on one shard. While that shard has no leader, first locks on other shards' congested keys wait
  about 2 s before a local pool takes over.
- A RESP batch can share another client's `OUTCOME_UNKNOWN`, and one failing command makes its whole group run alone.
- The warm-up runs on ordinary loops, so an exception in it stops the server.
- `status` shows a server of another release as up but silent. Only the servers' logs name the cause.

### Structure

- `PreparedTransaction` left `ShardState`, which had grown to 431 lines. `Replica` has 424 and one job, and stays.
- Of 25 similar pairs of code, all matched by shape alone and 19 were boilerplate. None was merged. No unused code was found.
- Renamed: `Applicant` to `Requester`, the time `isClosedUntilMs` to `bypassClosedUntilMs`, and `readEntriesNow` and
  `readEntries` to `readEntries` and `readEntriesPaced`.

### Upgrade from 0.1.0

Three servers built from `e6feb9a` ran `probekv bench --customers 20000 --merchants 500 --rate 500`. Data was compared
by a digest of a full scan, and every key was also read with `MGET`.

| Step | Result |
|---|---|
| Stop all, start all on `c0189b8` | 23,565 keys with the same digest. The old and the new client each passed an audit. |
| One new server and two old, 128 shards | The old pair served, and the audit passed. The new one answered `UNAVAILABLE`, and logged "server 2 runs another release". |
| Two new and one old | Every shard was `UNAVAILABLE`, since an upgraded server needs all its peers once. |
| Then the third | 25,865 keys with the same digest. |
