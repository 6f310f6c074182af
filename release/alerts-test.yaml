# Run with "promtool test rules release/alerts-test.yaml". MetricsIT checks that nodes export the metrics named here.
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a cluster in good health, and then one trouble after another
    interval: 1m
    input_series:
      - {series: 'up{job="fedcat", instance="n1"}', values: 1x200}
      - {series: 'up{job="fedcat", instance="n3"}', values: 1x20 0x180}
      - {series: 'fedcat_cleared{job="fedcat", instance="n2"}', values: 1x20 0x180}
      - {series: 'fedcat_term{job="fedcat", instance="n1"}', values: 2x20 2+1x180}
      - {series: 'fedcat_handoff_lag_seconds{job="fedcat", instance="n1", table="a.b", source="log", kind="log"}', values: 30x20 30+60x180}
      - {series: 'fedcat_handoff_lag_seconds{job="fedcat", instance="n1", table="a.b", source="rows", kind="rows"}', values: 0+60x200}
      - {series: 'fedcat_pins_holding_horizon{job="fedcat", instance="n1"}', values: 0x10 1x190}
      - {series: 'fedcat_collection_paused{job="fedcat", instance="n1"}', values: 0x20 1x180}
      - {series: 'fedcat_backups_failing{job="fedcat", instance="n1"}', values: 0x20 1x180}
      - {series: 'fedcat_disk_bytes{job="fedcat", instance="n1"}', values: 2000000000x200}
      - {series: 'fedcat_disk_free_bytes{job="fedcat", instance="n1"}', values: 9000000000x20 3000000000x180}
      - {series: 'fedcat_disk_stalled{job="fedcat", instance="n1"}', values: 0x19 1 0x5 1x175}
      - {series: 'fedcat_disk_sync_seconds{job="fedcat", instance="n2"}', values: 0.001x20 0.5x180}
      - {series: 'fedcat_heap_limit_bytes{job="fedcat", instance="n1"}', values: 100x200}
      - {series: 'fedcat_heap_used_bytes{job="fedcat", instance="n1"}', values: 20x15 90 20x4 65x180}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="FedcatNodeDown"}', value: 1}
          - {labels: '{alertname="FedcatNodeBehind"}', value: 1}
          - {labels: '{alertname="FedcatLeaderUnsteady"}', value: 1}
          - {labels: '{alertname="FedcatLaneNotMoving"}', value: 1}
          - {labels: '{alertname="FedcatHorizonHeldBack"}', value: 1}
          - {labels: '{alertname="FedcatCollectionPaused"}', value: 1}
          - {labels: '{alertname="FedcatBackupsFailing"}', value: 1}
          - {labels: '{alertname="FedcatDiskFilling"}', value: 1}
          - {labels: '{alertname="FedcatDiskStalled"}', value: 2}
          - {labels: '{alertname="FedcatHeapFilling"}', value: 1}

  - name: a catalog without a backup, an open transaction and a withheld trim
    interval: 1m
    input_series:
      - {series: 'fedcat_backup_version{job="bare", instance="n1"}', values: -1x60}
      - {series: 'fedcat_backup_version{job="saved", instance="n1"}', values: 7x60}
      - {series: 'fedcat_tables{job="bare", instance="n1"}', values: 2x60}
      - {series: 'fedcat_tables{job="saved", instance="n1"}', values: 2x60}
      - {series: 'fedcat_collection_paused{job="saved", instance="n1"}', values: 0x60}
      - {series: 'fedcat_table_troubled{job="saved", instance="n1", table="a.b", status="stale"}', values: 1x60}
      - {series: 'fedcat_table_troubled{job="saved", instance="n1", table="a.c", status="paused"}', values: 1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="FedcatNoBackup"}', value: 1}
          - {labels: '{alertname="FedcatTableStale"}', value: 1}
          - {labels: '{alertname="FedcatTrimWithheld"}', value: 1}

  - name: one clock that stands is a node cut off, and all are a lost majority
    interval: 15s
    input_series:
      - {series: 'fedcat_clock_seconds{job="fedcat", instance="n1"}', values: 0+15x80 1200x40}
      - {series: 'fedcat_clock_seconds{job="fedcat", instance="n2"}', values: 0+15x20 300x100}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="FedcatNodeBehind"}', value: 1}]}
      - expr: *firing
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="FedcatNodeBehind"}', value: 1}
          - {labels: '{alertname="FedcatNoMajority"}', value: 1}

  - name: a certificate is reported a month before it expires, and a node without one never
    interval: 1m
    input_series:
      - {series: 'fedcat_certificate_left_seconds{job="fedcat", instance="n1"}', values: 2592600-60x20}
      - {series: 'fedcat_certificate_left_seconds{job="fedcat", instance="n2"}', values: NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 15m, exp_samples: [{labels: '{alertname="FedcatCertificateExpiring"}', value: 1}]}

  - name: new bad records are reported, and old ones are not
    interval: 1m
    input_series:
      - {series: 'fedcat_bad_records{job="fedcat", instance="n1", table="a.b"}', values: _x10 1x60 2x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 15m, exp_samples: [{labels: '{alertname="FedcatBadRecords"}', value: 1}]}
      - {expr: *firing, eval_time: 60m, exp_samples: []}
      - {expr: *firing, eval_time: 80m, exp_samples: [{labels: '{alertname="FedcatBadRecords"}', value: 1}]}

  - name: fields that no column reads are reported
    interval: 1m
    input_series:
      - {series: 'fedcat_table_troubled{job="fedcat", instance="n1", table="a.b", status="incomplete"}', values: _x10 1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="FedcatUnreadFields"}', value: 1}]}

  - name: tables in trouble are reported, and a short delay is not
    interval: 1m
    input_series:
      - {series: 'fedcat_table_troubled{job="fedcat", instance="n1", table="a.b", status="failing"}', values: _x70 1x60}
      - {series: 'fedcat_table_troubled{job="fedcat", instance="n1", table="a.c", status="unattended"}', values: _x10 1 stale _x58 1x60}
      - {series: 'fedcat_publish_lag_seconds{job="fedcat", instance="n1", table="a.b", source="log"}', values: 2x70 60+60x60}
      - {series: 'fedcat_handoff_overdue_seconds{job="fedcat", instance="n1", table="a.b", source="log"}', values: 20x70 60+60x60}
      - {series: 'fedcat_rows{job="fedcat", instance="n1", kind="log"}', values: 5000000x70 5000000+1000000x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m, exp_samples: []}
      - {expr: *firing, eval_time: 69m, exp_samples: []}
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="FedcatTableFailing"}', value: 1}
          - {labels: '{alertname="FedcatTableUnattended"}', value: 1}
          - {labels: '{alertname="FedcatPublishingBehind"}', value: 1}
          - {labels: '{alertname="FedcatHandOffsOverdue"}', value: 1}
          - {labels: '{alertname="FedcatLogsGrowing"}', value: 1}
