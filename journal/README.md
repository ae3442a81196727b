# Journal

Why the design is as it is, with the options that lost. An entry describes the code at the time of its writing;
[the manual](../README.md#documentation) describes today's. `bin/index-journal` writes this page.

## Decisions

One design decision each, with every option's figures.

- [accept-loss](decisions/accept-loss.md): What an accepted loss may lose
- [access-by-key](decisions/access-by-key.md): Key patterns are checked at the edge, and a scan's cursor is rebuilt there
- [admission](decisions/admission.md): Admission by queueing delay
- [audit-log](decisions/audit-log.md): The audit log is a queue and one thread, with a limit for each source
- [backup-speed](decisions/backup-speed.md): A backup to S3 takes the CPUs that its server can spare
- [backup](decisions/backup.md): Backup
- [backups-by-servers](decisions/backups-by-servers.md): The servers back up a named snapshot to S3, and a restore owns the write mode
- [base-of-1.3.0](decisions/base-of-1.3.0.md): 1.3.0 starts from the work that CI refused after 1.2.0
- [batch-priority](decisions/batch-priority.md): Batch work is paced before it starts, by the signal that already limits starts
- [bench-resp-driver](decisions/bench-resp-driver.md): The benchmark's RESP driver
- [benchmark-method](decisions/benchmark-method.md): How the benchmark measures
- [blocking-reads](decisions/blocking-reads.md): Reads of the store off the event loops
- [bounded-backlog](decisions/bounded-backlog.md): A backlog is bounded where it arises, and no work grows with it
- [bounded-merges](decisions/bounded-merges.md): Merges keep their own scheduler, and bound every step
- [cached-stamps](decisions/cached-stamps.md): The value table keeps the stamp, so a first write after a snapshot reads nothing
- [call-queue](decisions/call-queue.md): The Java client's call queue
- [change-feed](decisions/change-feed.md): Change feed
- [ci-schedule](decisions/ci-schedule.md): CI packs its scripts by declared CPUs, memory and duration
- [ci-time](decisions/ci-time.md): The duration of CI
- [client-packets](decisions/client-packets.md): A new transaction can wait for its connection's next packet
- [client-retry-loop](decisions/client-retry-loop.md): One retry loop in the client
- [client-unsent-bytes](decisions/client-unsent-bytes.md): The Java client's unsent bytes
- [client-upgrade-deadlocks](decisions/client-upgrade-deadlocks.md): Upgrade deadlocks that do not form twice
- [cluster-epoch](decisions/cluster-epoch.md): One cluster epoch and a pure planner replace the accept-loss protocol among replicas
- [cluster-version](decisions/cluster-version.md): The cluster version
- [cold-data](decisions/cold-data.md): The first minute on cold data
- [cold-start-time](decisions/cold-start-time.md): A cold start takes its time from the shards' logs, and a lease would stop shards that serve today
- [commit-attempts](decisions/commit-attempts.md): Commit attempts and reader windows
- [commit-protocol](decisions/commit-protocol.md): The commit protocol
- [commit-round-trip](decisions/commit-round-trip.md): Fewer hops in the two-shard commit gain 1 to 3 ms, and do not make twelve machines meet the SLO
- [conflicting-leaders](decisions/conflicting-leaders.md): Two leaders in one term stop the shard
- [congestion](decisions/congestion.md): Congestion that feeds itself
- [connection-budget](decisions/connection-budget.md): Client connections get only the descriptors that files and peers do not need
- [connection-shares](decisions/connection-shares.md): One connection's share of a server's limits
- [contention-admission](decisions/contention-admission.md): Contention admission
- [contention-report](decisions/contention-report.md): Naming the cause of slow payments
- [coordinator-cost](decisions/coordinator-cost.md): Arrays and a write cursor remove a quarter of the coordinator's cost, not two thirds
- [coordinator-structure](decisions/coordinator-structure.md): The structure of the coordinator and the RESP adapter
- [counter-windows](decisions/counter-windows.md): Collapse at a hot counter
- [cycle-lifetime](decisions/cycle-lifetime.md): The lifetime of a cycle sets the capacity of contended keys
- [damaged-files](decisions/damaged-files.md): Damage to any file of a data directory
- [dashboard](decisions/dashboard.md): The dashboard check
- [deadlock-detector](decisions/deadlock-detector.md): Deadlock detector
- [deadlock-oracle](decisions/deadlock-oracle.md): Checking the detector against the true wait-for graph
- [declines](decisions/declines.md): Declines, conditions and one-request transactions
- [deferred-follower](decisions/deferred-follower.md): Deferring the second follower
- [deleted-keys](decisions/deleted-keys.md): What deleted keys cost afterwards
- [design-review](decisions/design-review.md): Design review
- [direct-lock-steps](decisions/direct-lock-steps.md): Direct lock steps
- [early-lock-release](decisions/early-lock-release.md): Early lock release with commit dependencies
- [encoded-writes](decisions/encoded-writes.md): Writes stay encoded, and a follower's entry decodes in 0.17 µs a payment
- [event-loop](decisions/event-loop.md): Event loops and transport
- [exclusion-records-in-upgrade](decisions/exclusion-records-in-upgrade.md): An upgraded replica recovers until its exclusion records are revoked
- [exclusion-records](decisions/exclusion-records.md): A voter whose quorums must include one other voter can recover from that voter alone
- [expiry-partitions](decisions/expiry-partitions.md): Expired values are dropped by partition, with one range deletion each
- [failure-at-peak](decisions/failure-at-peak.md): Failure at peak
- [failure-detector](decisions/failure-detector.md): A learned failure detector cuts the slowest payment of a pause from 2 s to 0.7 s
- [failure-reasons](decisions/failure-reasons.md): A failure carries a reason id, and one function reads the texts of 1.1.0
- [fan-in](decisions/fan-in.md): Fan-in at hot keys
- [feature-packages](decisions/feature-packages.md): Stripes, expiry and the feed get one package in each layer, not one in all
- [feed-cost](decisions/feed-cost.md): The feed copies a commit's bytes, and a lease keeps only what is unsaved
- [flat-locks](decisions/flat-locks.md): Flat locks cut a shard leader's allocation by two thirds, and its CPU much less
- [fleet-measurement](decisions/fleet-measurement.md): Measuring a run on hundreds of machines
- [generated-codecs](decisions/generated-codecs.md): Generated classes cut the codec by a fifth, and the rest is cache misses
- [grant-order](decisions/grant-order.md): Granting first to waiters that block others
- [helm-chart](decisions/helm-chart.md): The Helm chart leaves restarts to the operator, and keeps the sync counter in the pod
- [history-check](decisions/history-check.md): The history check and the simulator
- [history-declines](decisions/history-declines.md): Declines, conditions and resends in the checks
- [hot-counter-detection](decisions/hot-counter-detection.md): Detector cost on a hot counter
- [hot-split](decisions/hot-split.md): Splitting a shard with permanent lock queues
- [idempotency-digests](decisions/idempotency-digests.md): What confirms a payment
- [idle-shards](decisions/idle-shards.md): 4,000 idle shards stormed because of placement, not heartbeats
- [incarnation-fencing](decisions/incarnation-fencing.md): Fencing replaced processes, and stopping after two lost disks
- [initial-locks](decisions/initial-locks.md): `runIdempotent` saves its extra round trip only if the caller names its first keys
- [interference](decisions/interference.md): Payments beside expensive requests
- [java-client](decisions/java-client.md): Java client
- [joint-membership](decisions/joint-membership.md): Replacing a voter without depending on its zone
- [junit-extension](decisions/junit-extension.md): Each test gets a new server, which has started during the earlier tests
- [key-filter](decisions/key-filter.md): The key filter grows in sections, and misses leave the loop in batches
- [large-transactions](decisions/large-transactions.md): Transactions of 100,000 keys
- [load-control](decisions/load-control.md): Load control
- [lock-shortcuts](decisions/lock-shortcuts.md): Shortcuts between locks, and knots
- [loop-per-replica](decisions/loop-per-replica.md): One loop for each replica lowers latency in bursts, but three loops are better over five minutes
- [loops-and-shards](decisions/loops-and-shards.md): Three loops and six shards on 12 cores
- [lossless-promotion](decisions/lossless-promotion.md): A promotion is lossless or cancelled, and followers replace failing workers
- [main-job-and-target](decisions/main-job-and-target.md): The main job and its target
- [manual](decisions/manual.md): The docs as a manual
- [memory-budget](decisions/memory-budget.md): Memory budget and bulk work
- [message-additions](decisions/message-additions.md): Messages and records that tolerate additions
- [module-boundaries](decisions/module-boundaries.md): Module boundaries
- [move-simulation](decisions/move-simulation.md): Seeds with long absences
- [name-resolution](decisions/name-resolution.md): A failed address is looked up again, past the JVM's cache
- [named-snapshots](decisions/named-snapshots.md): Named snapshots store a stamp in each value, and replaced values in layers
- [native-libraries](decisions/native-libraries.md): Native libraries and a noexec temporary directory
- [no-sole-voter](decisions/no-sole-voter.md): A server that resumes alone must never have peers
- [object-ownership](decisions/object-ownership.md): Who may write a backup's objects
- [one-idempotent-call](decisions/one-idempotent-call.md): A digest alone identifies a request, and its record can hold the result
- [packet-budget](decisions/packet-budget.md): A packet budget replaces the packet gap
- [packets](decisions/packets.md): Fewer packets
- [placement-leader-work](decisions/placement-leader-work.md): A slow placement leader planned in every turn
- [placement-planner](decisions/placement-planner.md): One placement planner
- [placement](decisions/placement.md): Placement
- [production-workload](decisions/production-workload.md): The change feed keeps the audit exact when records expire
- [pushed-feed](decisions/pushed-feed.md): A stream of the feed is a one-second request with a credit in bytes
- [python-and-node-clients](decisions/python-and-node-clients.md): The Python and Node.js clients use their Redis library only as a codec and a socket
- [raft](decisions/raft.md): Our own Raft core
- [read-order](decisions/read-order.md): Every reported read orders later writes
- [read-scope](decisions/read-scope.md): Every page says its epoch and key filter
- [record-deadline](decisions/record-deadline.md): Requests that outlived their idempotency record
- [record-expiry](decisions/record-expiry.md): An absolute expiry protects a request against any delay, without a clock
- [recovery-needs-all-voters](decisions/recovery-needs-all-voters.md): A recovery needs every voter, so exclusion records are removed
- [release-fixtures](decisions/release-fixtures.md): Stored fixtures replace four of the five old builds
- [replica-recovery](decisions/replica-recovery.md): Recovery from an empty or old disk
- [replication-structure](decisions/replication-structure.md): Layers inside replication and placement
- [resp-adapter](decisions/resp-adapter.md): RESP adapter
- [resp-large-reads](decisions/resp-large-reads.md): RESP reads of large values
- [resp-overload](decisions/resp-overload.md): RESP against the Java client, and in overload
- [resp-routing](decisions/resp-routing.md): Routing by SLOTS, down to the event loop
- [resp-scan](decisions/resp-scan.md): The cursor of the plain SCAN
- [resp-stalls](decisions/resp-stalls.md): Lock waits and queues on a RESP connection
- [resp-throughput](decisions/resp-throughput.md): RESP throughput
- [resp-tokens](decisions/resp-tokens.md): RESP transactions under tokens
- [restore-resume](decisions/restore-resume.md): Resuming a restore
- [rocksdb-tuning](decisions/rocksdb-tuning.md): RocksDB tuning
- [scan-restarts](decisions/scan-restarts.md): Scans that survive restarts
- [scans-share-layers](decisions/scans-share-layers.md): A scan gets a layer after its first 1,024 writes
- [second-participant](decisions/second-participant.md): A checkout's second participant
- [security](decisions/security.md): Authentication
- [server-readiness](decisions/server-readiness.md): A server is ready when it has its leaderships back
- [settlements](decisions/settlements.md): Settlements of hot merchants in a spike
- [shard-packages](decisions/shard-packages.md): The packages of a shard
- [shard-sizes](decisions/shard-sizes.md): Key counts and sizes per shard
- [shard-time](decisions/shard-time.md): Expiry and timestamps without wall clocks
- [shared-log](decisions/shared-log.md): The shared log
- [simulator-module](decisions/simulator-module.md): The simulator as a module
- [single-sync](decisions/single-sync.md): A replicated commit syncs once
- [slow-log](decisions/slow-log.md): The slow log joins a coordinator's phases with sampled lock waits, in the command
- [slow-machines](decisions/slow-machines.md): Slow machines in a congested cluster
- [snapshot-rate](decisions/snapshot-rate.md): Snapshots pause only while something waits; a rebuild within the SLO is not shown
- [sorted-runs](decisions/sorted-runs.md): Sorted runs halve the store's CPU time, and still miss 9 µs a payment
- [staged-prefetching](decisions/staged-prefetching.md): Prefetching a batch's transactions takes 30% from the loops; calling a local shard directly takes nothing
- [standby](decisions/standby.md): A standby stages partitions of the feed, and applies them in rounds
- [starvation](decisions/starvation.md): Starvation and long queue-order cycles
- [striped-counters](decisions/striped-counters.md): Striped counters
- [structure-review](decisions/structure-review.md): The review of the structure
- [tls-cost](decisions/tls-cost.md): BoringSSL takes a third of the JDK's time for a record, and a sixth for a handshake
- [tool-namespaces](decisions/tool-namespaces.md): Keys of the tools
- [transaction-vertices](decisions/transaction-vertices.md): A vertex for a wide transaction
- [upgrade-storm-admission](decisions/upgrade-storm-admission.md): Permits for the readers of an upgrade storm
- [urgent-work](decisions/urgent-work.md): The work of a contended lock passes the rest of a turn, but polling for it is expensive
- [user-metrics-exposure](decisions/user-metrics-exposure.md): With TLS, the HTTP port names users and labels only on request
- [value-table](decisions/value-table.md): A value table keeps 10 million accounts in a GiB, and applies a quarter faster than the version cache
- [version-cache](decisions/version-cache.md): The version cache
- [wall-clock](decisions/wall-clock.md): A wall clock that is years ahead
- [wide-admission](decisions/wide-admission.md): Permits for wide transactions
- [withdrawal-trigger](decisions/withdrawal-trigger.md): When to withdraw a commit's attempt

## Bugs

One bug each: its trigger, its cause, and the rule that fixed it.

- [abort-without-lock-wait](bugs/abort-without-lock-wait.md): ABORTED for a lock wait that never happened
- [absent-learner](bugs/absent-learner.md): After a power loss, a group waited for a dead learner
- [alert-for-shard-without-servers](bugs/alert-for-shard-without-servers.md): No critical alert fired for a shard whose servers were all down
- [arguments-without-locale](bugs/arguments-without-locale.md): A prefix that is not ASCII matched nothing without a locale
- [audit-log-false-success](bugs/audit-log-false-success.md): The audit log had `success` for requests that did nothing (part of KB201)
- [audit-log-incomplete](bugs/audit-log-incomplete.md): The audit log dropped changes of the cluster, and counted denials twice (KB144)
- [audit-log-unparseable](bugs/audit-log-unparseable.md): A user's text or a crash made the audit log unparseable (part of KB201)
- [backup-during-restore](bugs/backup-during-restore.md): A running backup took a half-restored cluster for restorable
- [backup-exit-code](bugs/backup-exit-code.md): A continuous backup exited with 143 after a successful stop
- [backup-into-readable-file](bugs/backup-into-readable-file.md): A backup was written into a file that others could read
- [backup-spans-accepted-loss](bugs/backup-spans-accepted-loss.md): A continuous backup continued through an accepted loss
- [backup-stop](bugs/backup-stop.md): SIGTERM stopped a continuous backup from copying
- [backup-threads-exhaust-heap](bugs/backup-threads-exhaust-heap.md): A backup with 32 threads made all servers exit
- [backup-with-other-patterns](bugs/backup-with-other-patterns.md): A backup continued with other key patterns
- [begin-error-without-token](bugs/begin-error-without-token.md): A retryable error of TXN.BEGIN had no token
- [bench-pool-loses-transaction](bugs/bench-pool-loses-transaction.md): `bench --target resp` lost a transaction after a restart
- [block-ignored-unmerged-writes](bugs/block-ignored-unmerged-writes.md): Reads in a block ignored its unmerged writes
- [blocked-revocation](bugs/blocked-revocation.md): A refused certificate blocked a revocation
- [bulk-delete-under-snapshot](bugs/bulk-delete-under-snapshot.md): One bulk delete under a snapshot exhausted the memory or the disk
- [bypassed-holder-loses-commits](bugs/bypassed-holder-loses-commits.md): An exclusion record outlived `trust-disk`
- [call-during-close](bugs/call-during-close.md): A call that raced with `close()` never returned
- [cancelled-commit](bugs/cancelled-commit.md): A commit was sent after its future had timed out
- [cancelled-promotion-lifts-later-fence](bugs/cancelled-promotion-lifts-later-fence.md): A cancelled promotion lifted the fence of a later one
- [catch-up-after-burst](bugs/catch-up-after-burst.md): A follower that missed a burst caught up at the rate of the later load
- [certificate-with-bom](bugs/certificate-with-bom.md): A certificate with a byte order mark stopped a server
- [changing-holder-count](bugs/changing-holder-count.md): One lock was two vertices
- [child-in-no-map](bugs/child-in-no-map.md): A lost child that no map has leaves its slots without a shard
- [claim-numbers](bugs/claim-numbers.md): Incarnation numbers that rose without a witness
- [client-key-types](bugs/client-key-types.md): The Java client could not load an Ed25519 key
- [client-packages-answers](bugs/client-packages-answers.md): The Python and Node.js clients gave other answers than the Java client (KB194, KB216)
- [client-packages-hang](bugs/client-packages-hang.md): The Python and Node.js clients hung, failed healthy payments, or ended their process (KB215, most of KB214)
- [clock-step-starts-time](bugs/clock-step-starts-time.md): Two needless cold starts of the cluster's time
- [cluster-epoch-review](bugs/cluster-epoch-review.md): A review and an independent test found six gaps in the first cluster epochs
- [commands-at-a-starting-server](bugs/commands-at-a-starting-server.md): Plain commands took 3 s at a starting server
- [commit-outlasts-limit](bugs/commit-outlasts-limit.md): A commit outlasted `--max-transaction-ms`
- [conditions-on-records](bugs/conditions-on-records.md): `IFEQ` on an idempotency record
- [conditions-on-striped-counters](bugs/conditions-on-striped-counters.md): Conditions locked striped counters exclusively
- [confirmed-stripes](bugs/confirmed-stripes.md): Credits on stripes that the home key had lost
- [connecting-standby-answers-nil](bugs/connecting-standby-answers-nil.md): A connecting standby answered nil
- [crashed-copy-corrupts-snapshot](bugs/crashed-copy-corrupts-snapshot.md): A crash during a checkpoint left wrong values in a named snapshot
- [credit-to-silent-stripe](bugs/credit-to-silent-stripe.md): Credits went to a stripe whose shard was down
- [damage-test-raced-with-compaction](bugs/damage-test-raced-with-compaction.md): A storage test raced with a compaction
- [damaged-last-frame-loses-commit](bugs/damaged-last-frame-loses-commit.md): A damaged last frame beside one lost disk lost a commit unnoticed
- [damaged-sort-file](bugs/damaged-sort-file.md): A restore succeeded with a damaged temporary file
- [deadline-with-unsynchronized-clocks](bugs/deadline-with-unsynchronized-clocks.md): A payment applied twice if the servers' times differed by seconds
- [deep-pipelines-stay-refused](bugs/deep-pipelines-stay-refused.md): Refusals of deep RESP pipelines sustain themselves
- [deferred-scan-unavailable](bugs/deferred-scan-unavailable.md): Scans of old snapshots reported a healthy shard as unreachable
- [delayed-request-recreates-snapshot](bugs/delayed-request-recreates-snapshot.md): A delayed request created a deleted snapshot again
- [delayed-timeout-now](bugs/delayed-timeout-now.md): A transfer's paused target deposed the leader after the timeout
- [deposed-coordinator-ends-lease](bugs/deposed-coordinator-ends-lease.md): A deposed coordinator ended its successor's lease
- [deposed-coordinator-leaks-snapshot](bugs/deposed-coordinator-leaks-snapshot.md): A deposed coordinator recreated the snapshot of an ended job
- [discarded-claim-in-a-split](bugs/discarded-claim-in-a-split.md): A split carried a claim that its server had discarded
- [disk-read-faults](bugs/disk-read-faults.md): Three faults of a disk's reads were handled wrongly
- [downtime-expires-feed](bugs/downtime-expires-feed.md): Downtime and wrong clocks deleted unread commits and ended backups
- [drain-cancellation-race](bugs/drain-cancellation-race.md): Two recovery scripts raced a JVM's start against placement's liveness timeout
- [drain-stalls-on-obsolete-move](bugs/drain-stalls-on-obsolete-move.md): A drain stalled behind a move that could not finish
- [duplicate-without-replicas](bugs/duplicate-without-replicas.md): Two processes of a server without replicas both kept running
- [early-transaction-timeout](bugs/early-transaction-timeout.md): A timeout counted time from before its request had arrived
- [empty-shard-blocks-promotion](bugs/empty-shard-blocks-promotion.md): A standby with an emptied shard could never be promoted
- [erased-tombstone](bugs/erased-tombstone.md): A move back to a former member erased its tombstone
- [evicted-validations](bugs/evicted-validations.md): Two validations of one victim evicted each other
- [execute-request-digest](bugs/execute-request-digest.md): `execute` ignored its request digest
- [failed-manifest-sync](bugs/failed-manifest-sync.md): One failed sync of the manifest quarantined a server's state
- [failed-promote-completes-later](bugs/failed-promote-completes-later.md): A `promote` that exited with 1 took effect later
- [failed-start](bugs/failed-start.md): A failed start changed the sync counter's verdict
- [failed-sync-leaves-hole](bugs/failed-sync-leaves-hole.md): A failed sync left a hole in the log, which the next reboot found
- [failover-starves-continuous-backup](bugs/failover-starves-continuous-backup.md): A waiting continuous backup displaced a restorable one
- [feed-from-another-cluster](bugs/feed-from-another-cluster.md): A feed took another cluster's commits
- [feed-readers-of-small-writes](bugs/feed-readers-of-small-writes.md): Readers of commits with many small writes exhausted a server's heap
- [feed-readers-starve-each-other](bugs/feed-readers-starve-each-other.md): Readers of large commits refused each other without end
- [feed-unreachable-leader](bugs/feed-unreachable-leader.md): A consumer that could not reach one leader lost commits
- [fences-and-cutoffs-exhaust-heap](bugs/fences-and-cutoffs-exhaust-heap.md): Fences and expiry cutoffs exhausted the heaps of all replicas
- [final-declines](bugs/final-declines.md): A customer who was told "declined" could still be charged
- [finished-backup-file](bugs/finished-backup-file.md): A resumed backup truncated a file that was declared final
- [foreign-store-copied-over](bugs/foreign-store-copied-over.md): Another cluster's store was served after a copy over the server's own
- [foreign-store-served](bugs/foreign-store-served.md): Another cluster's store was served
- [forgotten-voters](bugs/forgotten-voters.md): Forgotten voters elected a second leader after `accept-loss`
- [format-1-records](bugs/format-1-records.md): Values of disk format 1 confirmed payments
- [formats-changed-in-place](bugs/formats-changed-in-place.md): Work that preceded the release of 1.2.0 changed its formats in place
- [forwarded-commit-resends](bugs/forwarded-commit-resends.md): A waiting commit was forwarded twice a second
- [full-disk-heap](bugs/full-disk-heap.md): A server with a full disk ran out of heap
- [full-read-keeps-pause](bugs/full-read-keeps-pause.md): A full read after a pause made later commands look old
- [grown-loss](bugs/grown-loss.md): `accept-loss` accepted a larger loss than it had listed
- [history-checker-exemptions](bugs/history-checker-exemptions.md): The history checkers exempted two bugs
- [hot-shard-stall](bugs/hot-shard-stall.md): A backlog of prepares stalled a hot shard's three servers, long after its cause
- [hot-shard-test-lost-its-hot-shards](bugs/hot-shard-test-lost-its-hot-shards.md): The hot shard test lost its hot shards
- [idle-dependent-error-code](bugs/idle-dependent-error-code.md): An idle dependent got `UNAVAILABLE` when its writer aborted
- [idle-holder-after-failover](bugs/idle-holder-after-failover.md): A commit passed an idle lock holder
- [idle-store-refuses-transaction](bugs/idle-store-refuses-transaction.md): An idle store refused a valid transaction for its own memory
- [in-doubt-over-lost-child](bugs/in-doubt-over-lost-child.md): Transactions that were in doubt over a lost child kept their locks for good
- [inherited-lock-timeout](bugs/inherited-lock-timeout.md): LOCK_TIMEOUT without a wait
- [init-before-durable](bugs/init-before-durable.md): `init` returned before the groups were durable, and could assign a removed id
- [init-of-a-subset](bugs/init-of-a-subset.md): `init` of one server at a time founded two clusters
- [intermittent-set-ups](bugs/intermittent-set-ups.md): Set-ups that failed by chance
- [interrupted-reclaim](bugs/interrupted-reclaim.md): A departed replica's space was not freed
- [isolated-commit-without-a-call](bugs/isolated-commit-without-a-call.md): An isolated coordinator held a commit for 2 s, because the commit had sent no call yet
- [kafka-binary-keys](bugs/kafka-binary-keys.md): The Kafka publisher merged keys that are not UTF-8
- [kafka-deleted-cursor](bugs/kafka-deleted-cursor.md): The Kafka publisher skipped commits after Kafka had deleted its cursor
- [kafka-limits](bugs/kafka-limits.md): The Kafka publisher stopped for good at Kafka's limits
- [kafka-start-without-feed](bugs/kafka-start-without-feed.md): A Kafka publisher that started before the feed was on could never start again
- [kafka-write-format](bugs/kafka-write-format.md): The Kafka example gave every key a TTL of 0
- [keys-that-print-alike](bugs/keys-that-print-alike.md): A false `IFABSENT` that never got an outcome
- [killed-batch](bugs/killed-batch.md): A killed batch ran again
- [large-commit-backlog-crashes-standby](bugs/large-commit-backlog-crashes-standby.md): A backlog of large commits exhausted a standby's heap
- [large-commit-backlog](bugs/large-commit-backlog.md): A backlog of large commits exhausted the heap of each coordinator
- [large-commit-slow-link](bugs/large-commit-slow-link.md): One large commit deposed its shard's leaders on a slow link
- [last-copy](bugs/last-copy.md): The last copy was deleted, or not used
- [late-check-misses-unfence](bugs/late-check-misses-unfence.md): `promote` reported no loss from a check of any age
- [late-expiry](bugs/late-expiry.md): Keys expired seconds late, or not at all
- [late-fork](bugs/late-fork.md): A late fork made a child's member exit as replaced
- [late-head-hides-segment](bugs/late-head-hides-segment.md): A delayed write of the head hid missing segments
- [late-release-by-entry-count](bugs/late-release-by-entry-count.md): The log asked for no release before its entry limit
- [late-reply-makes-time-ambiguous](bugs/late-reply-makes-time-ambiguous.md): One late reply made a time of a backup ambiguous
- [late-stall](bugs/late-stall.md): The late stall was the log waiting behind background writes
- [later-scan-of-striped-counter](bugs/later-scan-of-striped-counter.md): A later scan of a hash tag could miss its striped counters' snapshot
- [lease-of-copied-backup](bugs/lease-of-copied-backup.md): A refused copy of a backup ended the original's lease
- [lease-of-failed-backup](bugs/lease-of-failed-backup.md): A backup that failed at its start kept its lease
- [lease-of-resumed-restore](bugs/lease-of-resumed-restore.md): A resumed restore let its lease expire, or leaked one
- [ledger-example-ids-and-holds](bugs/ledger-example-ids-and-holds.md): The ledger example overwrote entries, mixed up payrolls, and stopped its sweep (part of KB197)
- [limited-backup-of-partial-restore](bugs/limited-backup-of-partial-restore.md): A limited user backed up a half-restored cluster
- [limited-user-sees-labels](bugs/limited-user-sees-labels.md): A user with key patterns saw other users' labels (KB142, KB143)
- [limits-before-key-filter](bugs/limits-before-key-filter.md): A limited user's reports were empty, and its `SCAN` never ended (KB202)
- [lock-outlives-write-mode](bugs/lock-outlives-write-mode.md): A lock from before a restore or a standby's start committed over the loaded value (KB188)
- [lock-timeout-rule](bugs/lock-timeout-rule.md): The LOCK_TIMEOUT rule excused too much
- [lock-wait-stalls-feed](bugs/lock-wait-stalls-feed.md): One commit's lock wait stopped the feed, backups and scans
- [lock-waits-gave-unavailable](bugs/lock-waits-gave-unavailable.md): Two lock waits gave UNAVAILABLE
- [log-refills-freed-disk](bugs/log-refills-freed-disk.md): The log took all freed space, and the server never resumed
- [long-lock-wait-refusals](bugs/long-lock-wait-refusals.md): Refusals after a long lock wait
- [long-queues-emptied-the-pool](bugs/long-queues-emptied-the-pool.md): Long queues on all wallets emptied the permit pool, and group transfers never recovered
- [long-turns](bugs/long-turns.md): A large commit cost its server the leaderships
- [lost-acknowledgement](bugs/lost-acknowledgement.md): One old disk lost a commit, because recovery combined replies from different times
- [lost-index-blocks-removal](bugs/lost-index-blocks-removal.md): A removed replica stayed after `accept-loss`
- [lost-join](bugs/lost-join.md): `accept-loss` forgot a server that had just joined
- [low-disk-drain-crash](bugs/low-disk-drain-crash.md): Draining a nearly full server stopped it
- [manifest-bit-hangs-start](bugs/manifest-bit-hangs-start.md): A flipped bit in the manifest made the start spin
- [many-pending-reads](bugs/many-pending-reads.md): Many pending reads blocked the servers
- [merge-loses-stripe-credits](bugs/merge-loses-stripe-credits.md): A lost merge dropped all of a counter's credits
- [merged-add-message](bugs/merged-add-message.md): `CONDITION_FAILED` named an add that the client had not sent
- [merged-adds](bugs/merged-adds.md): Overflow of merged adds
- [merged-stripes-count-as-keys](bugs/merged-stripes-count-as-keys.md): `status` counted keys in an empty store
- [merges-need-the-whole-store](bugs/merges-need-the-whole-store.md): Plain overwrites filled every disk for good
- [missed-fork](bugs/missed-fork.md): A server that missed a split did not restore the child's quorum
- [missed-incarnation](bugs/missed-incarnation.md): A member that missed a trusted recovery kept the old incarnation
- [missing-last-segment](bugs/missing-last-segment.md): A log without its last segment was served
- [missing-segment-stalls-follower](bugs/missing-segment-stalls-follower.md): A leader repeated the read of a missing segment without end
- [mixed-snapshot-not-resent](bugs/mixed-snapshot-not-resent.md): One reset connection restarted a snapshot to release 1.0.0
- [move-to-one-voter](bugs/move-to-one-voter.md): A growing shard kept two replicas for 30 minutes
- [moved-backup-directory](bugs/moved-backup-directory.md): A backup whose directory was renamed reported commits that it could not restore
- [moves-without-epochs](bugs/moves-without-epochs.md): A move of credits from cluster version 1 counted twice after an accepted loss
- [multi-false-reply-limit](bugs/multi-false-reply-limit.md): A reply of two integers exceeded the reply limit
- [nameless-user](bugs/nameless-user.md): A line without a name gave its role to everyone
- [narrowed-guarantees](bugs/narrowed-guarantees.md): Statements of the 1.0.0 manual that contradict each other
- [node-outage-fills-execute-pool](bugs/node-outage-fills-execute-pool.md): Open: an unavailable shard fails a Node.js client's `execute` calls on healthy shards
- [object-lock-bucket](bugs/object-lock-bucket.md): A bucket with Object Lock refused every upload
- [old-sole-voter](bugs/old-sole-voter.md): An old disk revived a membership of one voter
- [one-request-exhausts-heap](bugs/one-request-exhausts-heap.md): One request exhausted the heap
- [open-round-corrupts-snapshot](bugs/open-round-corrupts-snapshot.md): A standby's named snapshot had half of a commit
- [outage-at-snapshot-shortens-ttl](bugs/outage-at-snapshot-shortens-ttl.md): An outage at the snapshot shortened the TTLs of a backup
- [outcomes-of-repeats](bugs/outcomes-of-repeats.md): "Not committed" for a payment that committed
- [overdue-key-readers](bugs/overdue-key-readers.md): Two readers of overdue keys got DEADLOCK
- [overloaded-key-aborts-its-holder](bugs/overloaded-key-aborts-its-holder.md): An overloaded key aborted its own holder, and all its waiters every two seconds
- [oversized-log-entry](bugs/oversized-log-entry.md): With the feed on, a valid transaction stopped its shard
- [paced-recovery-left-locks](bugs/paced-recovery-left-locks.md): Paced recovery queries left keys locked for 15 s
- [partial-prefix-restore-unmarked](bugs/partial-prefix-restore-unmarked.md): A partial restore of a prefix was not marked
- [password-in-log](bugs/password-in-log.md): A password in the log
- [pause-inside-turn](bugs/pause-inside-turn.md): A pause inside a loop's turn let a payment apply twice
- [paused-consumer-refuses-writes](bugs/paused-consumer-refuses-writes.md): A paused feed consumer made a server refuse large writes
- [paused-local-backup](bugs/paused-local-backup.md): A pause ended a local backup
- [paused-server-credits-forgotten-stripe](bugs/paused-server-credits-forgotten-stripe.md): A hint that waited in a socket survived `accept-loss`
- [permit-wait-cycle](bugs/permit-wait-cycle.md): A cycle of permit waits was invisible
- [permit-wait-error-code](bugs/permit-wait-error-code.md): LOCK_TIMEOUT on a free key that needed a permit
- [ping-before-connection-timeout](bugs/ping-before-connection-timeout.md): A lock wait closed the connection to a healthy server
- [pipeline-key-order](bugs/pipeline-key-order.md): Pipelined transactions overtook earlier reads
- [plain-lock-wait-limit](bugs/plain-lock-wait-limit.md): A plain command waited 1.6 s for a lock
- [prefix-scan-seeks](bugs/prefix-scan-seeks.md): A prefix scan sought every run of every partition twice per slot
- [prepare-limit-of-local-loops](bugs/prepare-limit-of-local-loops.md): The prepare limit throttled a shard's own server
- [promotion-after-accepted-loss-hangs](bugs/promotion-after-accepted-loss-hangs.md): A standby could not be promoted after `accept-loss`
- [promotion-barrier](bugs/promotion-barrier.md): A learner that could not have been promoted stopped its group
- [promotion-loses-commits](bugs/promotion-loses-commits.md): `standby promote` lost commits of a healthy primary
- [queued-deadlines](bugs/queued-deadlines.md): Deadlines that did not cover a queue
- [read-only-user-ends-lease](bugs/read-only-user-ends-lease.md): A read-only user ended a standby's lease
- [reads-after-a-throttled-start](bugs/reads-after-a-throttled-start.md): A false `TXN_TIMEOUT` for parallel reads
- [ready-without-state](bugs/ready-without-state.md): `/ready` was 200 while a voter had no state
- [rebuild-delay-restarts](bugs/rebuild-delay-restarts.md): Each new placement leader restarted the rebuild delay
- [record-lock-skipped-admission](bugs/record-lock-skipped-admission.md): A lock on the idempotency record exempted group transfers from admission
- [refused-auth-changes-user](bugs/refused-auth-changes-user.md): A refused `AUTH` changed the user
- [refused-credentials-in-internal-clients](bugs/refused-credentials-in-internal-clients.md): A server's own clients used credentials that it had refused
- [rejected-pins-prevent-retention](bugs/rejected-pins-prevent-retention.md): Rejected pins used up the restarts that a scan needs for its retention
- [removed-server-loss](bugs/removed-server-loss.md): `accept-loss` waited for a server that was being removed, or had been
- [removed-voter-fences-successor](bugs/removed-voter-fences-successor.md): A removed voter's stale record makes a healthy server exit once
- [repeat-reports-timestamp](bugs/repeat-reports-timestamp.md): A repeat reported a commit timestamp that was not the payment's (part of KB198)
- [repeated-backup-exports-old-snapshot](bugs/repeated-backup-exports-old-snapshot.md): A repeated backup to an object store lacked commits from before its command
- [repeated-fork-epochs](bugs/repeated-fork-epochs.md): Two forks of one child had the same loss epochs
- [repeated-key-blocks-loop](bugs/repeated-key-blocks-loop.md): One snapshot read blocked the loops of all three replicas
- [repeated-pauses](bugs/repeated-pauses.md): Repeated pauses gave commands a wrong age
- [replaced-process-and-second-disk](bugs/replaced-process-and-second-disk.md): The Raft simulation destroyed two disks of one group
- [replica-of-unknown-group](bugs/replica-of-unknown-group.md): An empty replica of a lost child kept its server unready
- [resent-lock-confirmation](bugs/resent-lock-confirmation.md): A resent confirmation reported lost locks
- [resident-memory](bugs/resident-memory.md): Resident memory grows because glibc keeps the peak of each thread's arena
- [restore-from-objects-not-compared](bugs/restore-from-objects-not-compared.md): A restore from an object store did not compare its result
- [restore-of-large-hash-tag](bugs/restore-of-large-hash-tag.md): A restore ran out of heap on one hash tag's changes
- [restore-outruns-monitor](bugs/restore-outruns-monitor.md): A restore outran its own reader of the change feed
- [restore-time-after-tied-clocks](bugs/restore-time-after-tied-clocks.md): One poll without a majority made `restore --time` refuse an hour
- [restore-time-differs](bugs/restore-time-differs.md): `restore --time` restored another time
- [restored-ttl-too-long](bugs/restored-ttl-too-long.md): Restored TTLs were too long, and expired keys returned
- [resume-after-accepted-loss](bugs/resume-after-accepted-loss.md): A resumed restore skipped the shards that an accepted loss had undone
- [resumed-damaged-backup](bugs/resumed-damaged-backup.md): A backup resumed over a damaged file
- [resumed-restore-restarts-ttls](bugs/resumed-restore-restarts-ttls.md): A resumed restore restarted TTLs
- [retained-copies](bugs/retained-copies.md): A stale parent's snapshot or removal deleted a child's last copy
- [retries-reuse-stopping-server](bugs/retries-reuse-stopping-server.md): Behind a load balancer, the Python and Node.js clients retried at the stopping server (the rest of KB210)
- [returning-copies](bugs/returning-copies.md): Copies that return after an accepted loss
- [returning-incarnations](bugs/returning-incarnations.md): A returning server made others exit as replaced
- [returning-puller-reports-broken](bugs/returning-puller-reports-broken.md): A puller whose route returned reported a false `BROKEN`
- [reversed-move](bugs/reversed-move.md): A new placement leader reversed the move that had made it leader
- [revised-additions](bugs/revised-additions.md): Data of commit 575246bb did not open
- [revoked-user-access](bugs/revoked-user-access.md): A revoked or demoted user kept access
- [scan-fails-after-accepted-loss](bugs/scan-fails-after-accepted-loss.md): Scans in a few seeds lose their snapshots to a documented limit, not to the accepted loss
- [scan-misses-stamped-commit](bugs/scan-misses-stamped-commit.md): A scan missed a commit that was in doubt until a named snapshot was deleted
- [scan-ranges-fill-snapshots](bugs/scan-ranges-fill-snapshots.md): One transaction's slot ranges filled a shard's retained snapshots
- [scan-release-lost](bugs/scan-release-lost.md): Scans that ended during a failover kept their snapshots
- [scan-retention-fails-silently](bugs/scan-retention-fails-silently.md): A scan's first page succeeded without its retention
- [scan-stripes-exhaust-heap](bugs/scan-stripes-exhaust-heap.md): Small scans read every stripe, and exhausted the heap
- [scans-exhaust-memory](bugs/scans-exhaust-memory.md): Scans took memory without a bound
- [scans-lose-snapshots](bugs/scans-lose-snapshots.md): Scans lost their snapshots within the documented limits
- [second-disk-fault-beside-duplicate](bugs/second-disk-fault-beside-duplicate.md): The replication simulator lost a second disk while a duplicate process was unsettled
- [second-voter-unaware](bugs/second-voter-unaware.md): One lost disk stops a group that has just got its second voter
- [seed-majority](bugs/seed-majority.md): The majority of the listed servers
- [set-ups-broken-by-fixes](bugs/set-ups-broken-by-fixes.md): Three set-ups failed after fixes of the product
- [settlement-backlog](bugs/settlement-backlog.md): A backlog of settlements outlasted its spike
- [shedding-hid-a-slow-server](bugs/shedding-hid-a-slow-server.md): Shedding hid a slow server
- [shutdown-aborts-holders](bugs/shutdown-aborts-holders.md): SIGTERM aborted open transactions
- [simulation-bugs](bugs/simulation-bugs.md): Bugs found with the cluster simulation
- [slow-reader-closed](bugs/slow-reader-closed.md): A steady reader was disconnected
- [slow-server-fails-accept-loss](bugs/slow-server-fails-accept-loss.md): `accept-loss` exited with 1 although it had succeeded
- [slow-snapshot-livelock](bugs/slow-snapshot-livelock.md): Snapshots restarted without end on a slow link or disk
- [slow-upload](bugs/slow-upload.md): An `execute` with a slow upload never got its outcome
- [snapshot-exceeds-frame](bugs/snapshot-exceeds-frame.md): A shard with over 32 MiB of prepares or fences could not send a snapshot
- [snapshot-lease-restarts](bugs/snapshot-lease-restarts.md): Each leader change extended an abandoned snapshot by two minutes
- [snapshot-outrun-by-log](bugs/snapshot-outrun-by-log.md): A snapshot repeated without end if the log wrapped during each attempt
- [snapshot-read-stalls-holder](bugs/snapshot-read-stalls-holder.md): A wait cycle through a snapshot read
- [snapshot-size-of-one-loop](bugs/snapshot-size-of-one-loop.md): One loop's snapshot values counted for every loop
- [split-overwrites-snapshot-values](bugs/split-overwrites-snapshot-values.md): A split gave a retained snapshot values from after its timestamp
- [split-reserves-two-shard-ids](bugs/split-reserves-two-shard-ids.md): A repeated split request reserved a second shard id
- [stale-map-in-commands](bugs/stale-map-in-commands.md): Commands that trusted one stale map
- [stale-placement-plans](bugs/stale-placement-plans.md): A new placement leader planned from a stale map (KB147)
- [stale-time-of-running-server](bugs/stale-time-of-running-server.md): A starting server took a stale time from a running one
- [stalled-joint-move](bugs/stalled-joint-move.md): A zone's loss during a joint membership stopped a repair or a group
- [stalled-rebuilds](bugs/stalled-rebuilds.md): One broken link or one full disk stopped rebuilds and drains
- [standby-commands](bugs/standby-commands.md): Two standby commands could leave a bad state
- [standby-follows-filtered-feed](bugs/standby-follows-filtered-feed.md): A standby applied a feed that key patterns had filtered
- [start-and-plan-errors](bugs/start-and-plan-errors.md): Three needless errors and waits, at a start and in `accept-loss`
- [start-during-outage](bugs/start-during-outage.md): `backup --continuous` exited, and `changes` was silent, if started during an outage
- [start-without-users](bugs/start-without-users.md): A server without users.txt was ready
- [starved-small-read](bugs/starved-small-read.md): A small read starved behind larger ones
- [status-blockers](bugs/status-blockers.md): status named a waiting transaction as the blocker
- [status-with-missing-replicas](bugs/status-with-missing-replicas.md): `status --check-shards` passed with one replica of three
- [stop-fails-on-one-slowdown](bugs/stop-fails-on-one-slowdown.md): One 503 during a stop lost the last commits of a backup
- [stopped-restore-restricts-prefix](bugs/stopped-restore-restricts-prefix.md): A stopped restore still restricted the cluster
- [stopping-leader-refuses-begins](bugs/stopping-leader-refuses-begins.md): A stopping leader attracted the transactions that it refused
- [stopping-server-and-readiness](bugs/stopping-server-and-readiness.md): A clean stop or a scale-down failed payments (KB210)
- [stripe-loss-counts-credits-twice](bugs/stripe-loss-counts-credits-twice.md): A loss on a stripe's shard counted moved credits twice
- [stripes-inflated-the-pool](bugs/stripes-inflated-the-pool.md): Stripes inflated the permit pool, and group transfers never recovered
- [successor-quorum](bugs/successor-quorum.md): A lost quorum of a membership that no survivor knows
- [superseded-restore](bugs/superseded-restore.md): A paused restore wrote to the cluster after its resumption had succeeded
- [surviving-child](bugs/surviving-child.md): A child that survives its parent's accepted loss
- [switchover-skips-feed-commits](bugs/switchover-skips-feed-commits.md): The manual's switchover made feed consumers skip commits
- [three-wrong-signals](bugs/three-wrong-signals.md): Three decisions rested on a signal that meant something else (KB213, parts of KB217 and KB218)
- [time-goes-back-after-restart](bugs/time-goes-back-after-restart.md): After a restart with earlier wall clocks, a later commit preceded an earlier one
- [tls-deferred-close](bugs/tls-deferred-close.md): Under TLS, a closed connection stayed open for 3 s
- [tls-handshakes-block-loop](bugs/tls-handshakes-block-loop.md): TLS handshakes of RESP connections blocked the loop
- [tls-write-completion](bugs/tls-write-completion.md): Under TLS, large replies hung or closed their connection
- [token-age-wall-clock](bugs/token-age-wall-clock.md): A token's age came from the wall clock
- [token-error-in-multi](bugs/token-error-in-multi.md): A token's error inside MULTI left it open
- [token-scan-restarts](bugs/token-scan-restarts.md): `TXN.SCAN` failed when any server with one of its pins restarted
- [tokens-at-deposed-leaders](bugs/tokens-at-deposed-leaders.md): A token for a key that had committed
- [tombstone-epochs](bugs/tombstone-epochs.md): Tombstones from before an accepted loss
- [torn-first-frame](bugs/torn-first-frame.md): A power loss in the first start quarantined the empty state
- [truncated-listing](bugs/truncated-listing.md): A listing without its body counted as empty
- [truncated-reads](bugs/truncated-reads.md): DEL and EXISTS of large values
- [two-clusters-share-prefix](bugs/two-clusters-share-prefix.md): Two clusters both reported a backup to one prefix
- [two-memberships-after-loss](bugs/two-memberships-after-loss.md): One accepted loss resumed two memberships
- [two-scripts-failed-by-chance](bugs/two-scripts-failed-by-chance.md): Two scripts failed by chance: one found a bug, and one raced the balancer
- [unauthenticated-buffers](bugs/unauthenticated-buffers.md): Clients without credentials filled the memory budget
- [uncached-conditions](bugs/uncached-conditions.md): Conditions on many uncached bytes
- [uncached-key-lock-timeout](bugs/uncached-key-lock-timeout.md): LOCK_TIMEOUT while free keys were loaded
- [uncharged-resp-memory](bugs/uncharged-resp-memory.md): RESP state outside the memory budget
- [unconfirmed-token-rollback](bugs/unconfirmed-token-rollback.md): A token committed after an error or a rollback
- [unfinalized-stripe-credits](bugs/unfinalized-stripe-credits.md): Credits used unconfirmed stripes until an upgrade was finalized
- [unknown-lost-child](bugs/unknown-lost-child.md): A lost child that the parent's map lacks
- [unpaced-large-read](bugs/unpaced-large-read.md): A small read exempted the next large one from pacing
- [unread-commit](bugs/unread-commit.md): A commit stayed unread for 28 s
- [unsampled-garbage-fills-disk](bugs/unsampled-garbage-fills-disk.md): Overwrites that the sampler missed filled the disk
- [unsaved-join](bugs/unsaved-join.md): A power loss just after a join stopped the placement group
- [unwritten-version-blocks-eviction](bugs/unwritten-version-blocks-eviction.md): One unwritten version stopped a loop's cache eviction
- [upgrade-storm-bypass](bugs/upgrade-storm-bypass.md): Upgrade storms bypassed the permits
- [url-taken-for-path](bugs/url-taken-for-path.md): A backup to `s3://` reported success, and stayed on the local disk
- [user-file-widens-rights](bugs/user-file-widens-rights.md): A key pattern or a truncated user file granted other keys (KB200)
- [vote-check-after-loss](bugs/vote-check-after-loss.md): The vote timestamp check stayed relaxed after an accepted loss
- [warm-up-exception](bugs/warm-up-exception.md): An exception in the warm-up stopped the server
- [weaker-backup-promises](bugs/weaker-backup-promises.md): Promises of backup and restore that had become weaker than in 1.1.0
- [wide-request-storm](bugs/wide-request-storm.md): Wide requests made the detector saturate an idle cluster
- [withdrawn-commit-cycle](bugs/withdrawn-commit-cycle.md): A withdrawn commit hid its deadlock
- [withdrawn-stalled-writer](bugs/withdrawn-stalled-writer.md): A withdrawn writer's uncommitted value stayed readable
- [writes-during-restore](bugs/writes-during-restore.md): A restore succeeded despite an application's write
- [zeroed-log-tail](bugs/zeroed-log-tail.md): A log whose last frames were zeroed was served

## Measurements

Runs, checks and reviews.

- [FeedRate.java](measurements/FeedRate.java)
- [baseline](measurements/baseline.md): Baseline
- [changed-tests-1.3.0](measurements/changed-tests-1.3.0.md): Independent reviews of the tests that changed for 1.3.0
- [changed-tests-2.0](measurements/changed-tests-2.0.md): Of the last test changes of 2.0.0, only the chart's check had become weaker
- [ci-on-a-slow-host](measurements/ci-on-a-slow-host.md): Seven checks failed when the host withheld a quarter of the CPU time
- [contention-scenarios.sh](measurements/contention-scenarios.sh)
- [cost-of-1.3.0](measurements/cost-of-1.3.0.md): What the fixes of 1.3.0 cost a payment
- [deadlock-comparison](measurements/deadlock-comparison.md): Edge chasing against other ways to handle deadlocks
- [earlier-release-notes](measurements/earlier-release-notes.md): Every fix and cost of the releases up to 1.1.0
- [feed-and-standby](measurements/feed-and-standby.md): On a busy machine, the feed's p99 is 108 ms and a standby lags under 0.4 s
- [figures-before-2.0.0](measurements/figures-before-2.0.0.md): The figures before release 2.0.0, with their commits
- [final-checks](measurements/final-checks.md): The checks of version 1.0.0
- [fleet-runs-steal.csv](measurements/fleet-runs-steal.csv)
- [fleet-runs-zone-loss.csv](measurements/fleet-runs-zone-loss.csv)
- [fleet-runs-zone-loss.py](measurements/fleet-runs-zone-loss.py)
- [fleet-runs-zone-loss.svg](measurements/fleet-runs-zone-loss.svg)
- [fleet-runs](measurements/fleet-runs.md): Runs on 12, 48 and 400 machines
- [fleet-simulation](measurements/fleet-simulation.md): 400 and 1,000 servers in the simulator
- [generator-capacity](measurements/generator-capacity.md): The load generator offers 500,000 payments a second from 11 cores
- [independent-check-2.0](measurements/independent-check-2.0.md): The independent check of 2.0.0 found one wrong answer, which is fixed
- [independent-check-of-exclusions](measurements/independent-check-of-exclusions.md): An independent check of exclusion records, the commit path, storage and the upgrade found no lost commit or wrong answer
- [independent-check-of-new-features](measurements/independent-check-of-new-features.md): An independent check of the new features found a false success and an exhausted heap, but no wrong data
- [independent-check-of-payments](measurements/independent-check-of-payments.md): An independent check found two double payments, both between copies with different kinds of record lifetime
- [independent-check-of-recovery](measurements/independent-check-of-recovery.md): An independent check found that `accept-loss` could delete an intact copy during a slow flush
- [independent-check-of-sorted-runs](measurements/independent-check-of-sorted-runs.md): A short independent check with power losses found no lost or wrong value in sorted runs
- [independent-check-of-the-flat-path](measurements/independent-check-of-the-flat-path.md): An independent check of the flat path found one stall, and no lost commit or wrong answer
- [independent-check-of-upgrades](measurements/independent-check-of-upgrades.md): An independent check of upgrades, small clusters and restarts found no lost commit or wrong answer
- [large-clusters-2.0](measurements/large-clusters-2.0.md): 48 and 400 machines with release 2.0.0
- [large-mix.py](measurements/large-mix.py)
- [latency-by-rate.csv](measurements/latency-by-rate.csv)
- [latency-by-rate.py](measurements/latency-by-rate.py)
- [manual-figures](measurements/manual-figures.md): Figures that the manual had at `3c7f0d9`
- [memory-audit](measurements/memory-audit.md): Audit of collections and queues
- [nine-machine-fault-runs](measurements/nine-machine-fault-runs.md): Two fault schedules on nine machines gave four violations, all of `LOCK_TIMEOUT`
- [one-machine-runs](measurements/one-machine-runs.md): Earlier runs on one machine
- [one-shot-and-resp-cost](measurements/one-shot-and-resp-cost.md): One-shot payments pay for a second stored key, and RESP payments for their messages
- [payment-cost](measurements/payment-cost.md): The CPU cost of a payment
- [planted-bugs](measurements/planted-bugs.md): Can the checks fail?
- [promise-check](measurements/promise-check.md): Independent check of the promises
- [returning-server](measurements/returning-server.md): A resume slows the other servers, and recompilation explains only a part of it
- [seeds-2.0.0](measurements/seeds-2.0.0.md): 22,798 of 22,800 new seeds passed after the fixes of lost commits and wrong answers
- [seeds-2.0](measurements/seeds-2.0.md): Seeds of release 2.0.0
- [seeds-flat-path](measurements/seeds-flat-path.md): 5,619 of 5,620 new seeds passed on the flat data path
- [snapshots-and-s3](measurements/snapshots-and-s3.md): The cost of named snapshots, and the speed of backups to S3
- [sustained-2.0.0](measurements/sustained-2.0.0.md): Sustained rates of release 2.0.0, and what ends them
- [sustained-baseline](measurements/sustained-baseline.md): Release 1.1.0 sustains 82,000 payments a second, and as deployed misses even 30,000 in most runs
- [sustained-flat-path](measurements/sustained-flat-path.md): The flat data path sustains 120,000 payments a second, half of the target
- [sustained-six-loops](measurements/sustained-six-loops.md): With six loops, payments met the SLO for a minute at 170,000 a second, and sustained no rate that was tried
- [sustained-yielding](measurements/sustained-yielding.md): `payments-production` first sustains a rate, and `payments` holds 140,000 a second in one run of four
- [test-changes-2.0.0](measurements/test-changes-2.0.0.md): A review of the test changes of 2.0.0 restored dropped checks, and names those that stay weaker
- [test-changes-flat-path](measurements/test-changes-flat-path.md): A review of the flat path's test changes found four weaker checks, and no hidden regression
- [test-changes-new-features](measurements/test-changes-new-features.md): The tests that changed with the new features are as strict, except for three promises of `restore`
- [test-changes-urgent-work](measurements/test-changes-urgent-work.md): A review of the test changes beside urgent work found one dropped check, and no hidden regression
- [test-changes](measurements/test-changes.md): Changed and deleted tests
- [testers-of-1.3.0](measurements/testers-of-1.3.0.md): What model testers found in the fixes of 1.3.0
- [thousand-simulated-servers](measurements/thousand-simulated-servers.md): 1,000 simulated servers send as many messages each as 100, except after a zone's loss
- [three-server-profile](measurements/three-server-profile.md): Six leading loops limit three servers to 166,000 payments a second, with a quarter of the cores idle
- [throughput](measurements/throughput.md): Throughput on one machine
- [twelve-machines](measurements/twelve-machines.md): Where a hop's time goes on twelve machines
- [unmerged-storage-trials](measurements/unmerged-storage-trials.md): Two storage changes that gained nothing
- [upgrade-check](measurements/upgrade-check.md): Upgrades after a crash, the archive, and the shortened manual
- [wait-depth](measurements/wait-depth.md): The capacity of group transfers
- [weaker-tests-of-1.2.0](measurements/weaker-tests-of-1.2.0.md): Four of the tests that had become weaker by 1.2.0 are strict again
- [where-the-time-goes](measurements/where-the-time-goes.md): Where a payment's time goes

## Experiments

Patches that were not merged. Each applies to its base commit with `git apply`.

- [AccessCost.java](experiments/AccessCost.java)
- [ApplyBenchmark.java](experiments/ApplyBenchmark.java)
- [BatchLoad.java](experiments/BatchLoad.java)
- [CoordinatorCost.java](experiments/CoordinatorCost.java)
- [ExclusionModel.java](experiments/ExclusionModel.java)
- [LeaderBench.java](experiments/LeaderBench.java)
- [LoopBench.java](experiments/LoopBench.java)
- [OpenScans.java](experiments/OpenScans.java)
- [SeedSweep.java](experiments/SeedSweep.java)
- [SlowPlacementLeader.java](experiments/SlowPlacementLeader.java)
- [TlsCost.java](experiments/TlsCost.java)
- [backup-conditions](experiments/backup-conditions.patch). Base commit: 7925a5c9
- [batch-priority.sh](experiments/batch-priority.sh)
- [call-backlog](experiments/call-backlog.patch). Base commit: 283af52e
- [catch-up-credit](experiments/catch-up-credit.patch). Base commit: 5196f2e7
- [client-prepares](experiments/client-prepares.patch). Base commit: bc568736
- [commit-attempts-quiet-adds](experiments/commit-attempts-quiet-adds.patch). Base commit: 000ecc4a
- [commit-designs-switch](experiments/commit-designs-switch.patch). Base commit: bc568736
- [congestion-slow-baseline](experiments/congestion-slow-baseline.patch). Base commit: dabacd40
- [count-elections.sh](experiments/count-elections.sh)
- [cycle-lifetime-off](experiments/cycle-lifetime-off.patch). Base commit: e4e2f338
- [deep-pipelines.py](experiments/deep-pipelines.py)
- [deferred-follower-coalescing](experiments/deferred-follower-coalescing.patch). Base commit: 94592b37
- [direct-local-calls](experiments/direct-local-calls.patch). Base commit: e5b7bcce
- [exclusion-records](experiments/exclusion-records.patch). Base commit: f156114a
- [failure-reasons](experiments/failure-reasons.patch). Base commit: b521a98b
- [fewer-periodic-packets](experiments/fewer-periodic-packets.patch). Base commit: 2ef02320
- [fleet-loops](experiments/fleet-loops.patch). Base commit: bc568736
- [follower-votes](experiments/follower-votes.patch). Base commit: bc568736
- [followers-load-replaced-values](experiments/followers-load-replaced-values.patch). Base commit: e98100e0
- [grant-order-new-rules](experiments/grant-order-new-rules.patch). Base commit: be308597
- [grant-order-old-rules](experiments/grant-order-old-rules.patch). Base commit: 18740a87
- [independent-check](experiments/independent-check.patch). Base commit: 8837d0d2
- [interference-staggering](experiments/interference-staggering.patch). Base commit: 2a33b21b
- [leveled-compaction](experiments/leveled-compaction.patch). Base commit: c27728b9
- [lock-and-lookup-ablation](experiments/lock-and-lookup-ablation.patch). Base commit: e5b7bcce
- [lock-prefetch](experiments/lock-prefetch.patch). Base commit: 16ce2aa2
- [loop-profile](experiments/loop-profile.patch). Base commit: 5fc6baf5
- [overwritten_keys.py](experiments/overwritten_keys.py)
- [packet-switches](experiments/packet-switches.patch). Base commit: f3505ff0
- [payment-cost-arena](experiments/payment-cost-arena.patch). Base commit: 18fbaed7
- [payment-cost-memtables](experiments/payment-cost-memtables.patch). Base commit: 18fbaed7
- [phase-trace](experiments/phase-trace.patch). Base commit: d019e2ef
- [power-loss-test](experiments/power-loss-test.patch). Base commit: 43592df5
- [rate-steps.py](experiments/rate-steps.py)
- [renewed-table-views](experiments/renewed-table-views.patch). Base commit: 148732a4
- [resp-overload-forwarding](experiments/resp-overload-forwarding.patch). Base commit: 505c9692
- [resp-overload-routing](experiments/resp-overload-routing.patch). Base commit: 505c9692
- [resp-throughput-io-threads](experiments/resp-throughput-io-threads.patch). Base commit: 38d735d5
- [rocksdb-tuning-ingestion](experiments/rocksdb-tuning-ingestion.patch). Base commit: 5d76d6d8
- [routine_operations.py](experiments/routine_operations.py)
- [sample-stalls.py](experiments/sample-stalls.py)
- [saturation-fresh-reports](experiments/saturation-fresh-reports.patch). Base commit: c2bd2155
- [second-participant-emulation](experiments/second-participant-emulation.patch). Base commit: f7481a4b
- [send-thread](experiments/send-thread.patch). Base commit: 9793e33e
- [settled-counter-reviews](experiments/settled-counter-reviews.patch). Base commit: e5b7bcce
- [settlements-trace](experiments/settlements-trace.patch). Base commit: 2b7dd066
- [slow-machines-allowance](experiments/slow-machines-allowance.patch). Base commit: 25461fbc
- [snapshot-cpu.sh](experiments/snapshot-cpu.sh)
- [stall-trace](experiments/stall-trace.patch). Base commit: f1555e68
- [steal-weight](experiments/steal-weight.patch). Base commit: bbc25c32
- [store-threads.py](experiments/store-threads.py)
- [stripe-release](experiments/stripe-release.patch). Base commit: 0e43273a
- [suspended-retries](experiments/suspended-retries.patch). Base commit: 6122c56c
- [thread-shares.sh](experiments/thread-shares.sh)
- [turn-pacing](experiments/turn-pacing.patch). Base commit: 34bb33cc
- [uneven_servers.py](experiments/uneven_servers.py)
- [urgent-work-trace](experiments/urgent-work-trace.patch). Base commit: 47288015
- [withdrawal-trigger](experiments/withdrawal-trigger.patch). Base commit: 01e0593c
- [young-cursors](experiments/young-cursors.patch). Base commit: e5b7bcce
