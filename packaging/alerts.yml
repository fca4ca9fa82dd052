# Prometheus alerting rules for one cluster, whose nodes are scraped as job "quorate".
# docs/operations.md describes the metrics.
groups:
  - name: quorate
    rules:
      - alert: QuorateNoCoordinator
        expr: absent(quorate_coordinator == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No node coordinates, so the cluster serves nothing. See waiting_reason in /status.

      - alert: QuorateNoMargin
        expr: quorate_replica_margin <= 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} of five voters are current. One more failure stops the cluster.

      - alert: QuorateReplicasDiffer
        expr: increase(quorate_verifications_total{result="mismatch"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: The replicas' rows differ. The coordinator's log names the nodes.

      - alert: QuorateNodeUnavailable
        expr: up{job="quorate"} == 0 or quorate_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no sessions."

      - alert: QuorateMemberLagging
        expr: quorate_member_lag_events > 1000000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.member }} lacks {{ $value }} committed events.

      - alert: QuorateFrequentElections
        expr: max(changes(quorate_term[1h])) > 5
        labels: {severity: warning}
        annotations:
          summary: The coordinator keeps changing. Each node's log gives the reason for each election.

      - alert: QuorateSlowDisk
        expr: rate(quorate_log_sync_seconds_sum[5m]) / rate(quorate_log_sync_seconds_count[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A log sync on {{ $labels.instance }} takes over 10 ms on average.

      - alert: QuorateSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(quorate_commit_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One commit in a hundred takes over 250 ms. Look for a lock holder or a slow disk.

      - alert: QuorateCertificateExpiring
        expr: quorate_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The TLS certificate of {{ $labels.instance }} expires within 14 days.

      - alert: QuorateDiskFilling
        expr: predict_linear(quorate_disk_usable_bytes[6h], 86400) < 0 or quorate_disk_usable_bytes < 20e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full, or will be within a day.

      - alert: QuorateNotVerified
        expr: sum(increase(quorate_verifications_total{result="passed"}[3d])) == 0
        for: 3d
        labels: {severity: warning}
        annotations:
          summary: No comparison of all replicas has passed for three days.

      - alert: QuorateSlotStalled
        expr: max by (slot) (quorate_slot_retained_bytes / ignoring (slot) group_left quorate_slot_limit_bytes) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replication slot {{ $labels.slot }} holds over half of the log's limit. Restart its consumer, or drop the slot.

      - alert: QuorateSlotLost
        expr: max by (slot) (quorate_slot_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: Replication slot {{ $labels.slot }} has been invalidated. Its consumer needs a new slot and a new copy.

      # An age is NaN until the first backup or archive, and no comparison with NaN is true.
      - alert: QuorateArchiveStale
        expr: absent(quorate_archive_age_seconds < 120)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The log archive lacks recent commits, or there is none. The nodes keep its log only up to their limit.

      - alert: QuorateBackupStale
        expr: absent(quorate_backup_age_seconds < 2 * 86400)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No verified backup is younger than two days.
