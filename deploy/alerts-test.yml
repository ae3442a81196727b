# One server is healthy for 20 minutes and then has every problem.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="probekv"}'
        values: 1x20 0x20
      - series: 'probekv_ready{job="probekv"}'
        values: 1x20 0x20
      - series: 'probekv_replication_leaderless{job="probekv",loop="0"}'
        values: 0x20 1x20
      - series: 'probekv_replication_recovering{job="probekv",loop="0"}'
        values: 0x20 1x20
      - series: 'probekv_followers_lagging{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_replication_lag_entries{job="probekv",loop="0"}'
        values: 3x20 5000x20
      - series: 'probekv_transactions_in_doubt{job="probekv"}'
        values: 0x20 2x20
      - series: 'probekv_lock_waiters{job="probekv"}'
        values: 500x20 2000x20
      - series: 'probekv_disk_free_bytes{job="probekv"}'
        values: 50x20 10x20
      - series: 'probekv_disk_capacity_bytes{job="probekv"}'
        values: 100x20 100x20
      - series: 'probekv_disk_full{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_certificate_expiry_timestamp_seconds{job="probekv"}'
        values: 9000000x20 90000x20
      - series: 'probekv_feed_lag_seconds{job="probekv",loop="0"}'
        values: 0.1x20 120x20
      - series: 'probekv_standby_lag_seconds{job="probekv"}'
        values: 0.3x20 30x20
      - series: 'probekv_backup_jobs_failed_total{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_snapshots_dropped_total{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_credentials_refused{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_audit_failing{job="probekv"}'
        values: 0x20 1x20
      - series: 'probekv_transaction_duration_seconds_bucket{job="probekv",le="0.05"}'
        values: 0+6000x20 123000+3000x20
      - series: 'probekv_transaction_duration_seconds_bucket{job="probekv",le="0.25"}'
        values: 0+6000x20 126000+6000x20
      - series: 'probekv_transaction_duration_seconds_bucket{job="probekv",le="+Inf"}'
        values: 0+6000x20 126000+6000x20
      - series: 'probekv_transaction_duration_seconds_count{job="probekv"}'
        values: 0+6000x20 126000+6000x20
      - series: 'probekv_transactions_aborted_total{job="probekv",code="DEADLOCK"}'
        values: 0+60x20 2400+1200x20
      - series: 'probekv_transactions_aborted_total{job="probekv",code="CONDITION_FAILED"}'
        values: 0+3000x20 63000+3000x20
      - series: 'probekv_loop_busy_seconds_total{job="probekv",loop="0"}'
        values: 0+24x20 538+58x20
      - series: 'probekv_lock_oldest_blocker_seconds{job="probekv"}'
        values: 1x20 60x20
    promql_expr_test:
      - expr: ALERTS
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="ProbeKvServerDown"}', value: 1}
          - {labels: '{alertname="ProbeKvServerNotReady"}', value: 1}
          - {labels: '{alertname="ProbeKvShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="ProbeKvReplicaRecovering"}', value: 1}
          - {labels: '{alertname="ProbeKvReplicationLag"}', value: 1}
          - {labels: '{alertname="ProbeKvTransactionsInDoubt"}', value: 1}
          - {labels: '{alertname="ProbeKvLongLockQueues"}', value: 1}
          - {labels: '{alertname="ProbeKvLongBlocker"}', value: 1}
          - {labels: '{alertname="ProbeKvHighLatency"}', value: 1}
          - {labels: '{alertname="ProbeKvHighAbortRate"}', value: 1}
          - {labels: '{alertname="ProbeKvLoopSaturated"}', value: 1}
          - {labels: '{alertname="ProbeKvDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="ProbeKvDiskFull"}', value: 1}
          - {labels: '{alertname="ProbeKvFeedLag"}', value: 1}
          - {labels: '{alertname="ProbeKvBackupJobFailed"}', value: 1}
          - {labels: '{alertname="ProbeKvStandbyLag"}', value: 1}
          - {labels: '{alertname="ProbeKvSnapshotDropped"}', value: 1}
          - {labels: '{alertname="ProbeKvCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ProbeKvCredentialsRefused"}', value: 1}
          - {labels: '{alertname="ProbeKvAuditLogFailing"}', value: 1}
  # A leader is reported twice for a minute. Server b stops and its shard moves; then c stops with a whole shard.
  - interval: 1m
    input_series:
      - series: 'up{job="probekv",instance="b"}'
        values: 1x20 0x40
      - series: 'probekv_replication_leaders{job="probekv",instance="a"}'
        values: 1x9 2 1x9 2x40
      - series: 'probekv_replication_leaders{job="probekv",instance="b"}'
        values: 1x20 stale
      - series: 'probekv_replication_leaders{job="probekv",instance="c"}'
        values: 1x40 stale
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 40m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="ProbeKvShardWithoutLeader"}', value: 1}
  # Server b leaves service discovery, and later a.
  - interval: 1m
    input_series:
      - series: 'up{job="probekv",instance="a"}'
        values: 1x40 stale
      - series: 'up{job="probekv",instance="b"}'
        values: 1x20 stale
    promql_expr_test:
      - expr: ALERTS
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ProbeKvServerMissing"}', value: 1}
      - expr: count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="ProbeKvNoServers"}', value: 1}
