# Every fix and cost of the releases up to 1.1.0

The [changelog](../../CHANGELOG.md) keeps their upgrade steps. This is its full former text, without its links.

## 1.1.0

This release fixes bugs that model testers found.

### Upgrade from 1.0.0

1. Finish any interrupted restore with the release that started it.
2. Settle the pending idempotent requests of builds up to eea03ff. Their records cannot be told from plain values, so a repeat now gets
   `OUTCOME_UNKNOWN ... cannot be determined`.
3. Give each `--tls-dir` a `users.txt`, which may be empty. A server no longer starts without it.
4. Check your applications and scripts against the changes below.
5. Upgrade the servers one at a time, and then the Java clients and `probekv` commands.
6. Run `probekv upgrade finalize`, which raises the cluster version to 2. Fixes marked † need it, wholly or in part.

| Change | What to do |
|---|---|
| `TXN.EXEC`, `execute`, `runIdempotent` and `withIdempotent` report `OUTCOME_UNKNOWN` instead of a timeout or a retryable error, because another copy may commit. | Repeat the request until it has an outcome. The message and `getOwnCode()` have the former code. |
| An idempotent request, also `TXN.BEGIN IDEMPOTENCY`, must start to apply within a window of at most half of its record's TTL. | Use a TTL that exceeds your retry period by that window. |
| Any command with a token gets `OUTCOME_UNKNOWN` if the token's server is unreachable. | Send no commit with that token, and begin again. |
| A pipelined command that did not run gets `ABORTED`. A permit wait on a free key gets `OVERLOADED`. | Retry them like `LOCK_TIMEOUT`. |
| `accept-loss` resumes a shard without a copy only if `--empty-shards` names it too. | Add that option. |
| `accept-loss` refuses a loss that has grown since it was listed. | Add the `--loss-ids` that it prints. |
| After a restart of all servers, no shard serves while a majority of any shard's replicas is missing, or after a power loss any voter. | Start them, or check the wall clocks and run `trust-disk`. |
| `init` includes empty seeds that are not listed, and waits for leaders. It refuses seeds that do not lead to each other, unless all are listed. | Start all seeds first, or list all servers. |
| The first server of a cluster that it founded alone records the growth outside its data directory. | Install the new `deploy/probekv.service`, or set `XDG_STATE_HOME`. |
| `backup --continuous` exits with 1 if it stops without every acknowledged commit, or before it has verified its earlier files. A clean stop exits with 0, not 143. | Resume it after 1, and accept 0. |
| `restore --resume` refuses a cluster in which a restored key was written or deleted, or whose lease has expired. | Resume within an hour, or delete the key that the error names. |
| `ProbeKvShardWithoutLeader` also fires for a shard whose servers are all down. | Install the new `deploy/alerts.yml`. |
| The Kafka example has new records for binary keys, large values and snapshots, and a second topic. | Handle `reset`, `append` and `key_base64`. Let the publisher create `TOPIC-cursor`. |

### Lost commits

- Crashes during moves could give a shard two leaders.
- A shard could resume by itself with old values after two lost disks, or from one old disk of a cluster that had grown or was growing.
- `trust-disk`, a failed start or a missed incarnation could let an old disk count as current.
- `drain` and `remove` could report that a voter can be stopped.
- A replica could be deleted although it was a voter's or the last copy, and `accept-loss` could overlook a copy or an intact quorum.
- A parent's snapshot or removal could delete a child's last copy. A grandchild could resume without `accept-loss`.
- After `accept-loss`, the map could keep the former members of a child that was split off again.
- `accept-loss` lost the credits on stripes that the surviving replica did not know, and those that a lost write had moved from the stripes. †
- `accept-loss` of a stripe's shard could count moved credits twice, and make a later loss of the home shard drop others. †
- `accept-loss` from a copy with an old membership could resume two groups, and a second one could repeat the terms of the first.
- A server could serve without the end of its log, or from another cluster's store.
- Voters that `accept-loss` did not know of could return, and replace the accepted log with the lost one.
- Voters that `accept-loss` did not know of could return, elect a second leader and delete the accepted replicas.
- A first server that had run on an old image made the others delete their data.
- `init` on each host could found two clusters.

### Wrong answers

- One payment could apply twice if its record's TTL was short, also after a server's pauses or if the servers' times differed.
- A repeated payment could be reported as not committed, and a token could commit after an error or a rollback.
- A cancelled commit could still be sent, and pipelined `TXN.` commands could overtake earlier ones with a common key.
- A transaction could read a write of a withdrawn commit that had been undecided for 1 s.
- `execute` ignored its request digest.
- Conditions were wrong on records, binary keys and over 16 MiB of uncached values. Several adds to one key could miss an overflow.
- The feed, backups and `connect` could follow a server of another cluster.
- A restart with earlier clocks, or a short pause, could reorder commits. Downtime, or a leader that the consumer could not reach, deleted unread feed entries and ended backups' leases. †
- `restore` could succeed with damaged temporary files, an application's writes, a half-restored source, a prefix that is not ASCII,
  or another time than `--time`. It could undo a delete or an expired write, and a superseded run could still write. Restored TTLs were too long.
  The fixes for TTLs and for a plain `DEL` need every server upgraded.
- The Kafka example skipped commits after an outage longer than its topic's retention.
- A backup could truncate a finished file, or report success after its files were moved or damaged.
- `status` and `/ready` reported health with an old blocker, a stale map, missing replicas, or a voter without state.

### Security

- Revocations and demotions apply to every connection and token, whatever the state of the certificates.
- A line of `users.txt` without a name is refused. No password is logged.
- Before authentication, a RESP connection has 10 s and commands of 4 KiB.
- `AUTH` or `HELLO` with an invalid argument no longer changes the user.
- A backup writes into no file that others prepared.

### Deadlocks and error codes

- Cycles through withdrawn commits, permits, stripes, keys with about eight readers and shared RESP connections are broken within 2 s.
- A wait for tens of thousands of keys, by one transaction or by many parallel reads, no longer saturates their servers or costs the holder its locks.
- A server that is still starting fails a plain command at once, so that it cannot run after a stock client's timeout.
- Wide requests no longer cause a probe storm. If dozens of them deadlock or saturate a server, the youngest get `OVERLOADED`.
- A stalled wide reader, a counter's readers and a lock wait on a shared RESP connection no longer delay others for seconds.
- Permits limit upgrade storms with `IDEMPOTENCY` and at any shard count.
- Long lock waits, loads from disk, slow links, expired keys, aborted writers and parallel reads no longer give false error codes.
- RESP transactions take their age from the cluster's clock.
- One commit's lock wait no longer stops the feed, backups or scans. †

### Crashes, hangs and stopped shards

- Uncached and waiting reads, refused commits, outages, large requests, scans, tokens, unread replies and full disks no longer exhaust the heap.
- A large transaction with the feed on, or a shard with much metadata, no longer stops replication.
- An `execute` with a slow upload gets its outcome. `--max-transaction-ms` also ends a commit.
- Snapshots complete on slow links and disks. A damaged manifest or a missing segment no longer makes a server spin.
- The log stays within its limit, a follower catches up in about its outage's duration, and a departed replica's space is freed after a restart too.
- Shards resume after a missed split, a dead or interrupted learner, or `accept-loss` during a removal or beside a surviving child †.
- After `accept-loss` of the placement group, server ids skip 100, so that none is reused, and a forgotten server is added again when it returns.
- The placement group resumes if power fails just after a join and the joiner loses its disk.
- A replica that is moved away after `accept-loss` is deleted. `accept-loss` names what blocks a shard that it cannot list.
- Rebuilds and drains continue past a crash during a promotion, a broken link, a full disk, a new placement leader, a second drain or the loss of a zone during a move.
- A server that returns after `accept-loss` or a missed split no longer makes a running server exit as replaced.
- The claims of dead processes at a member that was down no longer make their successor exit as replaced. †
- A server that missed a finalization starts with the next release. Builds before 1.0.0 refuse a directory that this release has opened.
- A slow server is detected even after it has shed most of its leaderships.
- A Java call that races with `close()` returns. A copy of a backup no longer stops the original. A restore of one large hash tag is no longer quadratic.
- Under TLS, large RESP replies no longer hang or time out, closed connections free their memory at once, and new RESP connections no longer stall a server.
- SIGTERM lets lock holders finish, and serves Java clients of 1.0.0 meanwhile.
- Scans survive more restarts †, deadlines cover queues, and keys expire on time.

### Costs

Throughput was unchanged within the variation between runs when it was last measured reliably.

| Case | Cost |
|---|---|
| The reboot of a cluster's only server | It starts 5 s later. If its directory was copied, or its files' owner or mode was set, it needs `trust-disk`. |
| All servers stop for the upgrade from 1.0.0, and one does not return | No shard serves until it does, or until `trust-disk`, because 1.0.0 saved no time. |
| Two lost disks during a move, or the reboot of a group's only voter | The shard waits for more servers, or for `accept-loss`. |
| A recovery while the group has a learner † | One more round, which needs the other voters again after the catch-up |
| A join | Each server's first loop waits for one save of its map. |
| Two or more servers are down | `accept-loss` lists nothing. |
| A replica of a counter's home shard is down | The counter gains and merges no stripes. |
| A counter's stripes are merged, or it is deleted † | Each stripe that had credits stays stored, with its key and 31 bytes, or more after a loss. |
| A counter is striped † | Its home value has 12 more bytes per stripe. |
| A shard has accepted a loss before a stripe's first move after `upgrade finalize` † | The stripe refuses credits until the counter is put or merged. They go home. |
| A follower's snapshots are outrun three times | The entries that its leader keeps for it can take half of the free disk. |
| Each log sync | A second `fdatasync`, which the published figures do not include |
| The store keeps the log at its size limit | The server takes no writes until the store has flushed. |
| `execute` of a 1.0.0 client with a record TTL | Its first attempt gets `ABORTED`, and is retried. With `withAge`, the record lives for 5 minutes or more after that age. |
| A `TXN.EXEC` or `execute` with a record TTL | One more round trip to the record's leader, which the published figures do not include |
| A `TXN.EXEC` after its connection was idle for half of its TTL, or 5 minutes | It starts up to 250 ms later. |
| Scans that have failed or are being resumed | A shard retains up to 64 snapshots instead of 16, for up to 2 minutes. |
| `TXN.BEGIN IDEMPOTENCY` | One more round trip to a follower |
| A burst of RESP connections with TLS | Their handshakes get about half of a busy loop's time, so more can reach the 10 s timeout. |
| A scan of an old snapshot | It can get `OVERLOADED`. |
| `restore` | The shards also store the loaded keys in the change feed, within its limits. Each batch waits for the feed: 600,000 keys took 12 s instead of 7.5 s, and one hash tag with TTLs loads about 3 MB a second. |
| A failed restore, or a `.partial` backup that is resumed at another path | Its lease stays, so shards record commits for an hour. |
| A plain `DEL` of an absent key | It is a write, which the change feed shows. |
| Transactions or lock waits of thousands of keys | A paused leader is replaced up to 1 s later, and a slow or busy one keeps that shard for up to 30 s longer. |
| SIGTERM | Up to 4.5 s longer. New locks on the server's shards can wait for 1 s. |
| A spike on a hot account with settlements | In simulation, payments' p99 doubles for 5 s afterwards. |

## 1.0.0

### Upgrade

1. Finish any interrupted restore with the build that started it. From eea03ff, also follow the steps of c272b4d.
2. Stop all servers, install this version, and start all. Later releases upgrade without a stop.
   Servers use peer protocol 6 and disk format 3. Existing data directories and backups open as they are.
   Earlier builds cannot open those directories afterwards, or new backups.
3. Then upgrade Java clients and `probekv` commands, which need upgraded servers. Java clients of c272b4d and f4813b2 keep working.
   Replace older `probekv` commands at once: their `status` and `bench` cannot read the servers' reports, and their `init` is refused.
   Upgrade Java clients before the next release, whose added fields only clients from 1.0.0 on can skip.
4. Over RESP, resend a `TXN.EXEC` or plain write that gets `ABORTED`. A command now gets it when its lock wait
   delays other commands of its connection.
5. Add `DIGEST text` to `TXN.BEGIN IDEMPOTENCY` before treating `DUPLICATE` as success. Add it for new keys only: a record
   without a digest does not match a request with one.
6. Check that scan bounds (`FROM`, `TO`, `ScanBounds`) start with the scan's prefix. Others are now an error.
7. Install the new `deploy/alerts.yml`. Its latency alert covers RESP commands, and `ProbeKvCredentialsRefused` is new.
8. When you upgrade a Java program's client, recompile it, and add `probekv-transport` if its class path lists jars. The API no longer has
   wire or Netty types, so that neither can break your code later: replace `TxnReply.Page` with `io.probekv.client.ScanPage`, which has
   the same accessors, and pass a `javax.net.ssl.SSLContext` to `withSslContext`.

### Wrong results that are fixed

- A plain value stored by 0.1.0 could confirm a `TXN.EXEC`, `execute` or `runIdempotent` with a digest that was never
  applied. They now get `IDEMPOTENCY_MISMATCH`; `runIdempotent` needs the new client for that.
- The examples reported another payment under a reused idempotency key as paid.
- Credits to a striped counter that were acknowledged after `accept-loss` could be lost. The shard now resumes later, by
  2 s or 50 ms per server, whichever is longer.
- `accept-loss` lost joins, splits and replica moves that the surviving replica had missed, and could reuse ids. A former
  leader of another shard could then stop at every start.
- A shard of which no copy was left stayed down, and `accept-loss` did not list it. It can now resume empty.
- After `accept-loss`, a prepared transaction could block the repetition of a lost split for good.
- After `accept-loss`, a leader could stop on a transaction that had been in progress during the loss.
- `accept-loss` acted on the last reply of a server that had since stopped, and so could discard a disk that was about to return.
- A server that lost its disk twice while it was being added to a shard could exit as replaced.
- A Java locking read could stay unanswered at a server that had just restarted and was cut off from the others' clocks.
- A RESP connection stopped answering if a plain write followed one that got `ABORTED` in the same pipeline.
- A `TXN.COMMIT` behind many times 8 MiB of blocked writes waited for seconds or more.
- A server that lost its disk while it was being added to a shard could exit as replaced, and the replaced process could
  elect a replica that lacked commits.
- A read-only transaction could contradict a `CONDITION_FAILED`, or a commit without writes during a split. A decline may
  now take one more round, and gets the retryable `UNAVAILABLE` if its reply is lost between servers.
- A key whose TTL a transaction shortened could expire and then return.
- `TXN.ROLLBACK` did not cancel a waiting `TXN.COMMIT` of the same connection.
- `restore` succeeded although a restored key with a TTL was deleted, or got another TTL, before it ended.
- A `TXN.COMMIT` stayed unread behind 1 MiB of plain writes to its keys, if its transaction began on another connection.

### Change feed and backups

- The change feed delivers whole transactions in timestamp order. `probekv feed` turns it on, and
  `probekv changes` and `ProbeKvClient.subscribe` read it. examples/kafka publishes it to Kafka.
- `backup --continuous`, and `restore --time` and `--prefix`.
- Backups are compressed. Backup and restore run in parallel (`--threads`) and continue after a server fails, and an
  interrupted backup resumes.
- `restore` waits out an overload instead of ending with `OVERLOADED`. Java batch jobs get that with `withBoundedConcurrency`.
- A terminated `backup -` releases its hold on the change feed.
- A Java client's scan keeps its snapshot through restarts, moves and splits.

### Speed and load

- Large locking reads delay payments less: they request about 3,000 keys at a time, and every refusal of one pauses its connection.
- Many conditions or reads of one large value no longer block a shard's leader. Bulk loads beyond the caches are faster.
- A saturated server takes about a tenth less CPU per payment.
- A long lock queue no longer refuses a transaction that is older than all of its waiters, which could starve for minutes.
- A commit that waits for a lock while it holds an add is withdrawn and repeated by its
  coordinator, so spikes leave no lock chains. A counter's adds pass a backlog of its readers, which then wait longer.
- Striping no longer causes `ABORTED`. Adding stripes blocks no add, and idle time merges none.
  A counter that is often locked or near its floor is merged within a second. Credits avoid shards that do not answer.
  A locking read behind a stalled stripe releases the others after a timeout that follows the round trip.
- Congestion no longer sustains itself: timeouts between servers grow with the queueing delay, and repair traffic has
  one budget. While a server replies `OVERLOADED`, the Java client refuses most of the excess itself.
  New asynchronous calls wait in a queue of their own, which in overload refuses those that have waited 50 ms.
- Transactions that lock three or more contended keys one at a time commit up to twice as fast under overload. Under a
  backlog, one that waits and blocks another lock holder can get the retryable `ABORTED`.
- Transactions that keep deadlocking by reading and then writing the same keys need permits, over RESP too, and
  commit twice as fast in simulation. Their first read can then wait, or get the retryable `OVERLOADED`.
- Transactions that lock dozens of contended keys at once use several permits, and deadlock less.
- Deadlocks among transactions with dozens of keys are broken sooner. A transaction that blocks an older one moves ahead in
  lock queues.
- Clusters of more than three servers send about 1.3 fewer packets a payment in simulation.
- Slow servers are found sooner, and also by a constant delay under congestion, steal time, slow cache misses and write stalls. A shard
  with two replicas on slow servers moves one. A saturated event loop keeps only one leadership.
- One connection has a limited share of open transactions, memory and scans.
- Fixed: scans slowed down behind deleted keys; thousands of long RESP pipelines exhausted the heap; a RESP commit waited
  30 s behind commands that needed its lock; large writes got `OVERLOADED` from an idle store; a later scan of a read-only
  transaction got `UNAVAILABLE` on a striped counter.
- A busy shared RESP connection no longer stalls behind a waiting `TXN.BEGIN`, which gets `ABORTED` after 20 to 50 ms. In overload,
  `TXN.BEGIN` is refused on arrival, and refusals no longer displace the outcomes of commits.
- A Java client's connection buffers at most 4 MiB of requests. Further ones wait, and fail with a definite error if the server is silent.

### Interfaces

- A transaction may have 100,000 keys instead of 10,000, within the same 9 MiB. Java programs need the new client for that.
- Java: `getOutcome` and `SlotCursor.ofRange`. The consumer of `scan` may pause for any time. The jars work on
  the module path and without `jdk.net`. An internal error fails its call instead of hanging.
- RESP: `TXN.OUTCOME`, `DIGEST` for `TXN.BEGIN`, and `TIMEOUT` and `LABEL` for `TXN.EXEC`. Reads show an idempotency record
  as `COMMITTED` or `DECLINED`. `SCAN` keeps its position beside other scans, and a `MATCH` pattern may have 128 bytes
  from its first wildcard. `DEL`, `EXISTS`, `TTL` and conditional `SET` no longer fetch values.
- `probekv bench --rate` takes idle steps and ramps. `--result-file`, `bin/bench-summary` and `bin/network-floor` measure
  runs on several machines. `probekv check` also checks the feed and restores, unless given `--no-feed`.
- `bin/simulate` has the commands `recovery` and `counters`, and `timeline` models TCP's costs.

### Operations

- The cluster has a version, which `probekv upgrade finalize` raises. A release that does not support it refuses to start or join.
  `status` shows it and the servers' releases; with `--json`, as `clusterVersion` and `release`.
- `probekv contention` lists the keys that caused the most lock waiting in the last hour. `kill` is logged with its user.
- `status`, `locks`, `transactions`, `deadlocks` and `kill` wait 3 s for all servers together, and name the missing ones.
  `status` lists a striped key and its blocker once, and says "its latency is" instead of "its appends take".
- A server refuses to reload credentials that fail a trial handshake or list no user. `/ready` names a certificate that is
  expired or lacks the advertised host.
- `status` and the metrics show key counts and sizes per shard. Earlier builds' `status` and `bench` cannot read the reply.
- A Grafana dashboard, `deploy/dashboard.json`, and a sizing guide.
- Servers, `backup` and `restore` work with a `noexec` temporary directory.
- `probekv vouch` is now `probekv trust-disk`; both names work.
- A server's class path has no client, benchmark, Jedis or PostgreSQL classes. Its main class is `io.probekv.server.command.ServerMain`.
- Fixed: the launcher ignored all lines of `PROBEKV_JAVA_OPTS` after the first.
- The server option `--striping false` disables striping.
- New metrics, with the prefix `probekv_`: `commits_withdrawn_total`, `resp_command_duration_seconds`,
  `cache_miss_duration_seconds`, `credentials_refused` and `replication_states_discarded_total`.
  `transaction_duration_seconds` counts a `TXN.EXEC` or plain command from its arrival.
- Fixed: a server whose disk filled during a write stall never resumed; a drained server kept its log and store; local
  clusters that started together chose overlapping ports.

## Commit c272b4d

### Upgrade

1. Stop all servers, install this version, and start all. Servers use peer protocol 4. Data directories and backups open
   as they are, but earlier builds cannot open them afterwards.
2. Remove `--max-turn-interval-us` from the servers' options.
3. Replace the Java client's jars. Servers refuse client protocol 1, whose declines could rest on stale reads.
   - A function of `runTransaction` or `runIdempotent` must not call `commit()`, and that of `runIdempotent` must not
     write its key.
   - An interrupt now ends a blocking call.
   - Before acting on a read of `beginTransaction` without committing, call `validateReads()`.
   - Create `TransactionOptions` with its `with` methods. `ScanEntry.ttlMs()` replaces `expiresAtMicros()`.
4. Change RESP transactions to the token form, because pooled connections and resends could commit half a
   payment, or one twice. Take the token from the reply of `TXN.BEGIN`, pass it to every later `TXN.` command, and move
   `TXN.SET`, `TXN.MSET`, `TXN.DEL` and `TXN.ADD` into `TXN.COMMIT token operation...`. `TXN.GET` and `TXN.GETFORUPDATE`
   take many keys and return arrays. The old forms get `ERR` and commit nothing.
5. Retry `ABORTED`, which replaces `UNAVAILABLE` for contention without a deadlock.
6. In dashboards, rename `process_cpu_time_ns_total` to `process_cpu_seconds_total` and `system_cpu_count` to
   `system_cpus`. `clock_rejections_total`, `transactions_counter_delays_total` and `loop_turn_interval_seconds` are gone.
7. Load the benchmark's accounts once before using `--skip-load` again.

### Wrong results that are fixed

- Two processes with one `--advertise` address could lose acknowledged commits. The replaced one now exits.
- A shard that lost two disks resumed silently without commits. It now waits for `probekv accept-loss`, and `vouch` is
  refused for a disk that is provably empty or old.
- `status` and clients accepted another cluster's server, and `init` on a wiped server could found a second cluster. For a
  new cluster, `init` now needs all `--seeds` to be running.
- Wrong wall clocks expired keys early, stopped expiry, or let a snapshot miss an earlier commit. Time in which a whole
  shard is down no longer counts towards a TTL.
- A locked key could expire inside its transaction.
- `CONDITION_FAILED`, a function's exception and `DEADLOCK` could rest on a deposed leader's state.
- A commit that waited for a lock was applied after its client had disconnected.
- Java: `runIdempotent` took a plain value for a record; strings with unpaired surrogates collided; a function that
  returned before its last write committed the rest.
- `bench --connect` overwrote keys such as `{customer:7}:balance`. `bench` and `check` now use only the prefixes `_bench:`
  and `_check:`, and refuse one that holds other keys.
- `restore --overwrite` replaced keys of a live cluster. It, now also named `--resume`, only continues its own interrupted
  restore, and a restore fails if an application writes before it ends.

### Speed and load

- Upgrade storms, rings of 10,000 and cycles through hot counters or transactions of many keys break within 2 s. An account at its floor no longer delays its adds by
  seconds. Lock queues are sorted by transaction age. `DeadlockCycle` has `omittedCount`, and its text names at most 32 members.
- The store stripes hot counters by itself, so many checkouts commit on one shard.
- A later lock that need not wait takes one round trip from the Java client.
- Servers send fewer packets while the network queues.
- Cycles of up to 10,000 transactions, and cycles through any number of holders, are broken within 2 s. In Java, a retry
  locks exclusively what it read and then wrote.
- Load control refuses what cannot meet its deadline, and `OVERLOADED` names a retry delay. Each
  label has its own retry budget. A sudden overload of group transfers no longer thrashes.
- Large puts and lock sets no longer exhaust the heap. Work is charged in bytes, and bulk requests yield to small ones.
- Cache misses, scans, expiry and name lookups no longer block an event loop.
- Expired and deleted keys free their space at the rate of the writes.
- A server with a slow network, disk or CPU loses its leaderships until it recovers, and `status` names it. Leadership
  transfers have a cluster-wide limit, and each is logged with its reason.

### Interfaces

- Java: `execute`, `withTimeout`, `withRequestDigest`, `withClusterId`, `validateReads`, scans with bounds and in reverse
  order, and the `WithoutResult` calls. Cancelling a future ends its call, and `withRetryTimeout` also limits lock waits.
  The client works with Netty 4.1, and its jars have module names.
- Fixed in Java: a bad argument could break a shared connection, a cancelled future leaked a slot, and an idle client lost
  track of replaced servers.
- RESP: `TXN.EXEC`, `TXN.DECLINE`, conditions, the options `TIMEOUT` and `RETRY`, bounds and reverse order in `TXN.SCAN`,
  `EXPIRE`, `PEXPIRE`, `TTL`, `PTTL`, `PERSIST`, `SETEX`, `PSETEX`, `SETNX` and `SCAN`. One connection runs many transactions
  at once, and a plain command ends within 2 s.
- `probekv bench` has the workloads `payments-one-shot` and `upgrade-storm`, and `--interference`.

### Operations

- `probekv transactions` lists open transactions, and `probekv kill` ends one with `KILLED`. `status` and an alert name a
  transaction that blocks others at an age of 5 s, and `status --check` then fails.
- Servers reload users and certificates without a restart, disconnect a revoked user, and log administrative requests
  and failed authentications. Only a server's user can read its data.
- Backups are format 2: a restored key gets the whole TTL that it had left. `backup -` writes to standard output.
- A server that joins with a fourth zone needs `--new-zone`. Added `--sync-counter-dir` and `status --check-shards`.
- Fixed: without epoll, a long partition took as long again to heal; `--listen` with a host name that maps to 127.0.1.1
  was unreachable; `promtool check metrics` failed.

## Commit eea03ff

**Upgrade:** servers now use peer protocol 3 and refuse connections from all earlier builds. Stop all servers,
install this version, and start all. A shard resumes once all three of its servers are up. Data directories, backups
and clients need no change. Do not return to an earlier build while a replica moves.

- Fixed: a shard lost its quorum if a zone failed while a replica moved within that zone.
- Fixed: one server whose wall clock was far ahead deleted expiring keys on all servers, and then stopped expiry.
  A server now ignores such a clock, logs a warning and counts `clock_rejections_total`.
- Fixed: a deadlock through one of many stalled add holders of a key could last over 2 s.
- Fixed: the oldest transaction could repeatedly get `UNAVAILABLE` in favour of a younger waiter.
- Fixed: after a replica moved, a first lock on a free but often contended key could end in `LOCK_TIMEOUT`.
- `probekv status` names a server that refuses the peer protocol version.
- Fixed: on hundreds of servers, overload or a failover could leave a hot counter's shard behind for as long as the load
  lasted. Coordinators now limit their adds in flight to each key. A commit can therefore get the retryable `OVERLOADED`
  or `UNAVAILABLE` where it used to wait.
- A transaction that blocks others while it waits for a lock in doubt gets `UNAVAILABLE` instead of a later `LOCK_TIMEOUT`.
- Fixed: `/ready` returned 200 on a removed server.
- A saturated server, and the leader of a very hot shard, give their other leaderships away within about 2 s.
- Fixed: hot shards could keep sharing a server, and a founding server could keep too many replicas during growth.
- Fixed: a split could delay transactions for over 1 s.
- Fixed: a writer could starve under dense shared locking, and a queue-order cycle could last over 2 s.
- Shards share their admission limit for contended keys, and coordinators refuse a label whose transactions
  mostly wait long for locks. The deadlock detector's work on a hot counter is bounded.
- `probekv bench` has `--dense-cycle-rate` and `--closed-loop-clients`.
- A new cluster has four shards per server. The balancer takes leaderships from a saturated server, and moves fewer
  replicas around hot keys.
- Beyond three servers, a leader sends one follower its entries in batches.
- Admission sees network queues, and a few slow servers no longer delay all transactions of a large cluster.
- Fixed: a hot counter's shard could stay unavailable under load once it had thousands of undecided adds.
- A server's heap starts at its default maximum.
- A leadership transfer lets lock holders finish for up to 100 ms, instead of aborting them.
- A server recovers from damage to any file of its data directory, and verifies its store in the background.
  `probekv check` has a `damaged_disk` fault.
- Fixed: a transaction that read an early-released write, and was refused because that write aborted, could
  be applied on another shard during recovery.
- A shard splits under overload: transactions that hold or wait for its moving keys after 100 ms are aborted.
- Fixed: a server could stop with exit code 70 when a peer died while it was connecting to it.
- Every metric has a HELP text.
- RESP sends a pipeline's replies in one write, and commits conflicting plain writes in groups.
  `probekv bench --target resp` chains transactions and supports `--workload interfaces`.
- Fixed: `TXN.SET`, `TXN.MSET` and `TXN.ADD` did not restart a transaction's idle timeout.
- A killed server's shards elect new leaders in about 100 ms. A returning server catches up at a limited rate
  and warms up before it leads.
- A local cluster has two shards per event loop by default.

## 0.1.0

The first version. Wire protocol 1, disk format 1.

- Serializable transactions across shards, with shared, exclusive and commuting add locks, snapshot reads,
  prefix scans and key expiry.
- Distributed deadlock detection by edge chasing. `DEADLOCK` errors carry the validated cycle.
- Raft replication across three zones, with recovery from empty, old and damaged disks.
- Joining, draining and removing servers, automatic rebuilds, load balancing and online shard splits.
- A Java client and a RESP port.
- Mutual TLS with roles, backup and restore, Prometheus metrics and alert rules, and a systemd unit.
- A local cluster launcher, a demo and audited benchmarks.
