# promtool test rules deploy/alerts_test.yml
#
# Each case lists all the alerts that fire, so a rule that fires for no reason fails too.
rule_files: [alerts.yml]
tests:
  - name: A healthy cluster
    interval: 1m
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x40}
      - {series: 'tidewater_survives_site_loss{instance="a"}', values: 1x40}
      - {series: 'tidewater_member_up{instance="a",member="b"}', values: 1x40}
      - {series: 'tidewater_state{instance="a",state="cut off"}', values: 0+0x40}
      - {series: 'tidewater_state{instance="a",state="serving"}', values: 1x40}
      - {series: 'tidewater_missing_buckets{instance="a"}', values: 0+0x40}
      - {series: 'tidewater_link_up{instance="a",to="west"}', values: 1x40}
      - {series: 'tidewater_link_loss_ratio{instance="a",to="west"}', values: 0.01x40}
      - {series: 'tidewater_link_narrow{instance="a",to="west"}', values: 0+0x37 1 0 0}
      - {series: 'tidewater_link_datagrams{instance="a",to="west"}', values: 1x40}
      - {series: 'tidewater_clock_offset_seconds{instance="a"}', values: -0.05x40}
      - {series: 'tidewater_frontier_lag_seconds{instance="a"}', values: 0.1x40}
      - {series: 'tidewater_floor_seconds{instance="a"}', values: 0.07x40}
      - {series: 'tidewater_commit_wait_seconds_bucket{instance="a",le="0.1"}', values: 0+1000x40}
      - {series: 'tidewater_commit_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+1000x40}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="a"}', values: 31536000x40}
      - {series: 'tidewater_epoch{instance="a"}', values: 1x30 2+1x9}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 40m, exp_samples: []}

  - name: A node that is cut off does not speak for the cluster
    interval: 1m
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x5}
      - {series: 'tidewater_available{instance="b"}', values: 0+0x5}
      - {series: 'tidewater_survives_site_loss{instance="a"}', values: 1x5}
      - {series: 'tidewater_survives_site_loss{instance="b"}', values: 0+0x5}
      - {series: 'tidewater_member_up{instance="a",member="b"}', values: 0+0x5}
      - {series: 'tidewater_member_up{instance="b",member="b"}', values: 1x5}
      - {series: 'tidewater_member_up{instance="b",member="c"}', values: 0+0x5}
      - {series: 'tidewater_state{instance="b",state="cut off"}', values: 1x5}
    promql_expr_test:
      - expr: 'count by (alertname, member) (ALERTS{alertstate="firing"})'
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TidewaterNodeLost",member="b"}', value: 1}
          - {labels: '{alertname="TidewaterNodeNotServing"}', value: 1}

  - name: No node answers
    interval: 1m
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="TidewaterDoesNotCommit"}', value: 1}]}

  - name: Everything else goes wrong
    interval: 10s
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x200}
      - {series: 'tidewater_survives_site_loss{instance="a"}', values: 0+0x200}
      - {series: 'tidewater_missing_buckets{instance="a"}', values: 9x200}
      - {series: 'tidewater_link_up{instance="a",to="west"}', values: 0+0x200}
      - {series: 'tidewater_link_loss_ratio{instance="a",to="central"}', values: 0.05x200}
      - {series: 'tidewater_link_narrow{instance="a",to="central"}', values: 1x200}
      - {series: 'tidewater_link_datagrams{instance="a",to="central"}', values: 0+0x200}
      - {series: 'tidewater_clock_offset_seconds{instance="a"}', values: -0.07x200}
      - {series: 'tidewater_frontier_lag_seconds{instance="a"}', values: 2x200}
      - {series: 'tidewater_floor_seconds{instance="a"}', values: 0.07x200}
      - {series: 'tidewater_commit_wait_seconds_bucket{instance="a",le="0.5"}', values: 0+900x200}
      - {series: 'tidewater_commit_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+1000x200}
      - {series: 'tidewater_commits_total{instance="a"}', values: 0+1000x200}
      - {series: 'tidewater_refused_total{instance="a"}', values: 0+20x200}
      - {series: 'tidewater_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x200}
      - {series: 'tidewater_epoch{instance="a"}', values: 1+1x200}
    promql_expr_test:
      - expr: *firing
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="TidewaterCannotLoseASite"}', value: 1}
          - {labels: '{alertname="TidewaterNodeStuckCatchingUp"}', value: 1}
          - {labels: '{alertname="TidewaterLinkDown"}', value: 1}
          - {labels: '{alertname="TidewaterLinkLosesPackets"}', value: 1}
          - {labels: '{alertname="TidewaterLinkTooNarrow"}', value: 1}
          - {labels: '{alertname="TidewaterLinkWithoutDatagrams"}', value: 1}
          - {labels: '{alertname="TidewaterClockNearBound"}', value: 1}
          - {labels: '{alertname="TidewaterFrontierLags"}', value: 1}
          - {labels: '{alertname="TidewaterCommitsAreSlow"}', value: 1}
          - {labels: '{alertname="TidewaterOverloaded"}', value: 1}
          - {labels: '{alertname="TidewaterCertificateExpires"}', value: 1}
          - {labels: '{alertname="TidewaterEpochsFlap"}', value: 1}

  - name: Disks, errors and copies that are in order
    interval: 1m
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x40}
      - {series: 'tidewater_disk_free_bytes{instance="a"}', values: 500x40}
      - {series: 'tidewater_disk_capacity_bytes{instance="a"}', values: 1000x40}
      - {series: 'tidewater_short_of_space{instance="a"}', values: 0+0x40}
      - {series: 'tidewater_errors_total{instance="a",sqlstate="40001"}', values: 0+1000x40}
      - {series: 'tidewater_archive_timestamp_seconds{instance="a"}', values: 0+0x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m, exp_samples: []}

  - name: Disks, errors and copies that are not
    interval: 1m
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x1700}
      - {series: 'tidewater_disk_free_bytes{instance="a"}', values: 10x1700}
      - {series: 'tidewater_disk_capacity_bytes{instance="a"}', values: 1000x1700}
      - {series: 'tidewater_short_of_space{instance="a"}', values: 1x1700}
      - {series: 'tidewater_sync_seconds_bucket{instance="a",le="0.512"}', values: 0+100x1700}
      - {series: 'tidewater_sync_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x1700}
      - {series: 'tidewater_errors_total{instance="a",sqlstate="53100"}', values: 0+60x1700}
      - {series: 'tidewater_backup_timestamp_seconds{instance="a"}', values: 0+0x1700}
      - {series: 'tidewater_archive_timestamp_seconds{instance="a"}', values: 60x1700}
      - {series: 'tidewater_audit_left_out_total{instance="a",file="refusals"}', values: 0+1x1700}
    promql_expr_test:
      - expr: *firing
        eval_time: 28h
        exp_samples:
          - {labels: '{alertname="TidewaterDiskFillsUp"}', value: 1}
          - {labels: '{alertname="TidewaterDiskFull"}', value: 1}
          - {labels: '{alertname="TidewaterRefusesRows"}', value: 1}
          - {labels: '{alertname="TidewaterSyncsAreSlow"}', value: 1}
          - {labels: '{alertname="TidewaterRequestsFail"}', value: 1}
          - {labels: '{alertname="TidewaterBackupIsOld"}', value: 1}
          - {labels: '{alertname="TidewaterArchiveLags"}', value: 1}
          - {labels: '{alertname="TidewaterAuditHasGaps"}', value: 1}

  - name: Copies that differ
    interval: 1m
    input_series:
      - {series: 'tidewater_available{instance="a"}', values: 1x8700}
      - {series: 'tidewater_verify_differences_total{instance="a"}', values: 1x8700}
      - {series: 'tidewater_spot_checks_failed_total{instance="a"}', values: 0x5 1x8695}
      - {series: 'tidewater_verify_disputed_rows{instance="a"}', values: 1x20 0x8680}
      - {series: 'tidewater_verify_timestamp_seconds{instance="a"}', values: 60x8700}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TidewaterCopiesDiffered"}', value: 1}
          - {labels: '{alertname="TidewaterCommitDiffered"}', value: 1}
          - {labels: '{alertname="TidewaterCopiesDisputed"}', value: 1}
      - {expr: *firing, eval_time: 2h, exp_samples: []}
      - expr: *firing
        eval_time: 145h
        exp_samples:
          - {labels: '{alertname="TidewaterCopiesNotCompared"}', value: 1}
