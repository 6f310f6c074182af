# Prometheus's alerting rules for fedcat. Scrape each cluster as one job, whose name begins with "fedcat", at least every
# 20 seconds. Each "runbook" names a section of docs/runbook.md.
groups:
  - name: fedcat
    rules:
      # The catalog clock moves only by entries that a majority has saved, and the leader adds some every second.
      - alert: FedcatNoMajority
        expr: max by (job) (changes(fedcat_clock_seconds[1m])) == 0 or max by (job) (up{job=~"fedcat.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.job }} has no majority, and saves no commit."
          runbook: a-lost-majority

      - alert: FedcatNodeDown
        expr: up{job=~"fedcat.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down. A voter that reboots meanwhile will wait for it."
          runbook: a-lost-node

      - alert: FedcatNodeBehind
        expr: max by (job) (fedcat_clock_seconds) - on (job) group_right fedcat_clock_seconds > 120 or fedcat_cleared == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is cut off, or has not caught up."
          runbook: a-lost-node

      - alert: FedcatLeaderUnsteady
        expr: max by (job) (delta(fedcat_term[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} keeps electing leaders. Look for long pauses and a slow network."

      # For row stores, copy this with kind="rows" and somewhat more than the time that they keep their rows.
      - alert: FedcatLaneNotMoving
        expr: max by (job, table, source) (fedcat_handoff_lag_seconds{kind="log"}) > 600
        labels: {severity: page}
        annotations:
          summary: "A lane of {{ $labels.table }}'s {{ $labels.source }} has had no hand-off for 10 minutes."
          runbook: a-stuck-mover

      - alert: FedcatTableFailing
        expr: max by (job, table) (fedcat_table_troubled{status="failing"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A worker of {{ $labels.table }} fails or hangs. 'fedcat table health' says why."
          runbook: a-table-in-trouble

      - alert: FedcatTableUnattended
        expr: max by (job, table) (fedcat_table_troubled{status="unattended"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Nothing publishes the log of {{ $labels.table }}, so queries miss its new records."
          runbook: a-table-in-trouble

      - alert: FedcatTableStale
        expr: max by (job, table) (fedcat_table_troubled{status="stale"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Queries of {{ $labels.table }} miss records, as behind an open transaction. 'fedcat table health' says why."
          runbook: a-table-in-trouble

      - alert: FedcatTrimWithheld
        expr: max by (job, table) (fedcat_table_troubled{status="paused"}) unless on (job) fedcat_collection_paused == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The collector keeps what {{ $labels.table }} no longer shows, so its stores grow. 'fedcat table health' says why."
          runbook: a-table-in-trouble

      - alert: FedcatPublishingBehind
        expr: max by (job, table, source) (fedcat_publish_lag_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Queries of {{ $labels.table }} miss the last {{ $value | humanizeDuration }} of {{ $labels.source }}."
          runbook: a-table-in-trouble

      - alert: FedcatBadRecords
        expr: >-
          max by (job, table) (fedcat_bad_records) > 0
          unless max by (job, table) (fedcat_bad_records) == max by (job, table) (fedcat_bad_records offset 30m)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.table }} has lately set records aside. 'fedcat bad-records' lists them."
          runbook: a-table-in-trouble

      - alert: FedcatUnreadFields
        expr: max by (job, table) (fedcat_table_troubled{status="incomplete"})
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The producers of {{ $labels.table }} send fields that no column reads. 'fedcat table health' names them."
          runbook: a-table-in-trouble

      - alert: FedcatHandOffsOverdue
        expr: max by (job, table, source) (fedcat_handoff_overdue_seconds) > 120
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Rows of {{ $labels.table }}'s {{ $labels.source }} should have moved {{ $value | humanizeDuration }} ago."
          runbook: a-table-in-trouble

      # This also notices a log that has no move policy, whose rows are never overdue.
      - alert: FedcatLogsGrowing
        expr: max by (job) (fedcat_rows{kind="log"}) > 1e6 + 2 * max by (job) (fedcat_rows{kind="log"} offset 1h)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The logs of {{ $labels.job }} hold over twice as many rows as an hour ago."
          runbook: a-table-in-trouble

      - alert: FedcatHorizonHeldBack
        expr: max by (job) (fedcat_pins_holding_horizon) > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "Named pins have held back the horizon of {{ $labels.job }} for 2 hours. History and the stores grow."
          runbook: a-horizon-held-back

      - alert: FedcatCollectionPaused
        expr: max by (job) (fedcat_collection_paused) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The stores of {{ $labels.job }} grow, because its newest backup is too old. Run 'fedcat backup create FILE', or 'fedcat backup release --yes'."
          runbook: paused-collection

      - alert: FedcatNoBackup
        expr: max by (job) (fedcat_backup_version) == -1 and max by (job) (fedcat_tables) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.job }} has no backup, so its tables are lost with its voters' disks. Give the voters a backup_dir."
          runbook: paused-collection

      - alert: FedcatBackupsFailing
        expr: fedcat_backups_failing == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its backup_dir. Its log says why."
          runbook: paused-collection

      # A new snapshot is written before the old one is deleted.
      - alert: FedcatDiskFilling
        expr: fedcat_disk_free_bytes < 2 * fedcat_disk_bytes or fedcat_disk_free_bytes < 1e9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is short of disk, and will stop when a write fails."
          runbook: a-full-disk

      # The second half covers a voter that the majority cannot do without, which never withdraws.
      - alert: FedcatDiskStalled
        expr: fedcat_disk_stalled == 1 or fedcat_disk_sync_seconds > 0.2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} hangs, or is very slow."
          runbook: a-stalled-disk

      - alert: FedcatHeapFilling
        expr: min_over_time(fedcat_heap_used_bytes[10m]) / fedcat_heap_limit_bytes > 0.6
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} uses 60% of its heap. At 90% a leader turns commits away."
          runbook: an-upgrade

      - alert: FedcatCertificateExpiring
        expr: fedcat_certificate_left_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Then no one can connect to it."
          runbook: an-expiring-certificate
