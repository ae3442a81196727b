# Prometheus alert rules. They expect the scrape job to be named probekv.
# Test with: promtool test rules deploy/alerts-test.yml
groups:
  - name: probekv
    rules:
      - alert: ProbeKvServerDown
        expr: up{job="probekv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      # A target that leaves service discovery has no series, so up never becomes 0. Removing a server fires this for an hour too.
      - alert: ProbeKvServerMissing
        expr: count(up{job="probekv"}) < max_over_time(min_over_time(count(up{job="probekv"})[5m:1m])[1h:1m])
        for: 5m
        labels: {severity: warning, scope: cluster}
        annotations:
          summary: "Service discovery lists fewer servers than within the last hour; run probekv status."
      - alert: ProbeKvNoServers
        expr: absent(up{job="probekv"})
        for: 1m
        labels: {severity: critical, scope: cluster}
        annotations:
          summary: "Service discovery lists no server."
      - alert: ProbeKvServerNotReady
        expr: probekv_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /ready endpoint gives the cause."
      - alert: ProbeKvShardWithoutLeader
        expr: sum without (loop) (probekv_replication_leaderless) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader for some of its replicas; run probekv status."
      # A shard whose servers are all down reports nothing. Shards never merge, so the stable number of leaders never falls.
      - alert: ProbeKvShardWithoutLeader
        expr: >
          (sum(probekv_replication_leaders) or vector(0))
          < max_over_time(min_over_time(sum(probekv_replication_leaders)[5m:1m])[1d:5m])
          and on () up{job="probekv"} == 0
        for: 1m
        labels: {severity: critical, scope: cluster}
        annotations:
          summary: "Servers are down, and the others have not taken over all of their shards; run probekv status."
      - alert: ProbeKvReplicaRecovering
        expr: sum without (loop) (probekv_replication_recovering) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that do not count toward a quorum; run probekv status."
      - alert: ProbeKvReplicationLag
        expr: probekv_followers_lagging > 0 and max without (loop) (probekv_replication_lag_entries) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} leads shards whose followers are behind."
      - alert: ProbeKvTransactionsInDoubt
        expr: probekv_transactions_in_doubt > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds locks of transactions whose other shards do not answer."
      - alert: ProbeKvLongLockQueues
        expr: probekv_lock_waiters > 1000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 1,000 lock waiters; run probekv locks."
      - alert: ProbeKvLongBlocker
        expr: probekv_lock_oldest_blocker_seconds >= 5
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "A transaction on {{ $labels.instance }} blocks others. 'probekv status' names it."
      - alert: ProbeKvHighLatency
        expr: histogram_quantile(0.99, rate(probekv_transaction_duration_seconds_bucket[2m])) > 0.05 or histogram_quantile(0.99, rate(probekv_resp_command_duration_seconds_bucket[2m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} commits with a p99 above 50 ms."
      - alert: ProbeKvHighAbortRate
        expr: sum without (code) (rate(probekv_transactions_aborted_total{code!~"CONDITION_FAILED|DUPLICATE|ERR"}[2m])) > 1 + 0.05 * rate(probekv_transaction_duration_seconds_count[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} aborts more than one attempt per 20 commits."
      - alert: ProbeKvLoopSaturated
        expr: max without (loop) (rate(probekv_loop_busy_seconds_total[2m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an event loop that is over 90% busy."
      - alert: ProbeKvDiskAlmostFull
        expr: probekv_disk_free_bytes / probekv_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free."
      - alert: ProbeKvDiskFull
        expr: probekv_disk_full == 1
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes until disk space is freed."
      - alert: ProbeKvFeedLag
        expr: max without (loop, instance) (probekv_feed_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A consumer of the change feed, or a continuous backup, is over a minute behind."
      - alert: ProbeKvStandbyLag
        expr: max without (instance) (probekv_standby_lag_seconds) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is over 10 s behind its primary; 'probekv standby status' has the cause."
      - alert: ProbeKvSnapshotDropped
        expr: increase(probekv_snapshots_dropped_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "A named snapshot was dropped before its expiry; 'probekv snapshot list' has the cause."
      - alert: ProbeKvBackupJobFailed
        expr: increase(probekv_backup_jobs_failed_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "A backup, restore or verification in S3 has failed; 'probekv backup-jobs' has the cause."
      - alert: ProbeKvCertificateExpiring
        expr: probekv_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that expires within 30 days."
      - alert: ProbeKvCredentialsRefused
        expr: probekv_credentials_refused == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps its previous credentials; its log has the cause."
      - alert: ProbeKvAuditLogFailing
        expr: probekv_audit_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and will lose events."
