# Prometheus alert rules. They expect every node's /metrics to be scraped under the job "tidewater":
#
#   rule_files: [alerts.yml]
#   scrape_configs:
#     - job_name: tidewater
#       scrape_interval: 10s
#       scheme: https
#       tls_config: {ca_file: ca.crt}
#       basic_auth: {username: watch, password_file: watch-password}
#       static_configs: [{targets: ["10.1.0.1:8432", "10.1.0.2:8432"]}]
#
# Each node reports the cluster as it sees it, and one that is cut off sees the worst. So the rules
# about the whole cluster take the best view. docs/operate/monitoring.md says what to do about each.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDoesNotCommit
        expr: max(tidewater_available) == 0 or absent(tidewater_available)
        for: 20s
        labels: {severity: page}
        annotations:
          summary: No node within reach commits. Run `tidewater status` at each site.

      - alert: TidewaterCannotLoseASite
        expr: max(tidewater_survives_site_loss) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The loss of one more site would stop all commits. See "A lost site".

      - alert: TidewaterNodeLost
        expr: max by (member) (tidewater_member_up unless on (instance) (tidewater_available == 0)) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.member }} is out of reach. See "A lost node".'

      - alert: TidewaterNodeNotServing
        expr: tidewater_state{state=~"cut off|fenced|slow disk|stuck|blocked|slow"} == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: 'The state of {{ $labels.instance }} is "{{ $labels.state }}".'

      - alert: TidewaterNodeStuckCatchingUp
        expr: tidewater_state{state="catching up"} == 1 or tidewater_missing_buckets > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has been catching up for half an hour. Check its disk and its links.'

      - alert: TidewaterLinkDown
        expr: tidewater_link_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: 'The site of {{ $labels.instance }} has no direct link to {{ $labels.to }}.'

      # Parity hides less than this.
      - alert: TidewaterLinkLosesPackets
        expr: avg_over_time(tidewater_link_loss_ratio[2m]) > 0.02
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: 'The link from the site of {{ $labels.instance }} to {{ $labels.to }} loses {{ $value | humanizePercentage }} of its packets. See "A bad link".'

      - alert: TidewaterLinkTooNarrow
        expr: avg_over_time(tidewater_link_narrow[5m]) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: 'The link from the site of {{ $labels.instance }} to {{ $labels.to }} has no room for its commits. See "A bad link".'

      - alert: TidewaterLinkWithoutDatagrams
        expr: tidewater_link_datagrams == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: 'The link from the site of {{ $labels.instance }} to {{ $labels.to }} uses TCP, so every lost packet delays commits. See "A bad link".'

      # Healthy clocks can be 80 ms apart, and a node is fenced just beyond that.
      - alert: TidewaterClockNearBound
        expr: abs(tidewater_clock_offset_seconds) > 0.06
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the others. See "A bad clock".'

      - alert: TidewaterFrontierLags
        expr: tidewater_frontier_lag_seconds > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} is {{ $value | humanizeDuration }} behind, and its clients wait for it.'

      - alert: TidewaterCommitsAreSlow
        expr: histogram_quantile(0.99, rate(tidewater_commit_wait_seconds_bucket[5m])) > tidewater_floor_seconds + 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'One in a hundred commits at {{ $labels.instance }} takes, from its arrival to its answer, over 200 ms more than the network needs.'

      - alert: TidewaterOverloaded
        expr: sum(rate(tidewater_refused_total[1m])) > 0.01 * sum(rate(tidewater_commits_total[1m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Over 1% of requests are refused. tidewater_admitted_share says how much each node admits. See docs/operate/overload.md.

      # Open connections outlive a certificate, so nothing else would show until a node restarted.
      - alert: TidewaterCertificateExpires
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} has under 30 days left. See "Renew the certificates".'

      - alert: TidewaterEpochsFlap
        expr: max(changes(tidewater_epoch[10m])) > 20
        labels: {severity: ticket}
        annotations:
          summary: Roles keep moving, and each move is a pause. The console's events give the reasons.

      # docs/operate/monitoring.md says what to do about the rest.
      - alert: TidewaterDiskFillsUp
        expr: tidewater_disk_free_bytes < 0.2 * tidewater_disk_capacity_bytes or predict_linear(tidewater_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is four fifths full, or will be full in six hours.'

      - alert: TidewaterDiskFull
        expr: tidewater_disk_free_bytes < 0.02 * tidewater_disk_capacity_bytes
        for: 20s
        labels: {severity: page}
        annotations:
          summary: 'The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B left.'

      # Not by the count of 53100, which any role can RAISE.
      - alert: TidewaterRefusesRows
        expr: max(tidewater_short_of_space) == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: Disks are down to their reserve, and new rows get 53000.

      - alert: TidewaterSyncsAreSlow
        expr: histogram_quantile(0.99, rate(tidewater_sync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'One in a hundred syncs at {{ $labels.instance }} takes over {{ $value | humanizeDuration }}. See "A bad disk".'

      # These are no fault of the application's. TidewaterOverloaded has 53000.
      - alert: TidewaterRequestsFail
        expr: sum by (sqlstate) (rate(tidewater_errors_total{sqlstate=~"40003|53[1-4]00|57P03|58...|XX..."}[2m])) > 0.1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: 'Clients keep getting the error {{ $labels.sqlstate }}.'

      # Zero means never. A cluster that has no backup needs one, but an archive is a choice.
      - alert: TidewaterBackupIsOld
        expr: time() - max(tidewater_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No backup has been taken for over a day. Run `tidewater backup`.

      - alert: TidewaterArchiveLags
        expr: time() - max(tidewater_archive_timestamp_seconds > 0) > 300
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'The archive is {{ $value | humanizeDuration }} behind. Restart `tidewater archive` before the logs are trimmed.'

      # The second half is for a difference that was found before the node's first scrape.
      - alert: TidewaterCopiesDiffered
        expr: increase(tidewater_verify_differences_total[1h]) > 0 or (tidewater_verify_differences_total > 0 unless tidewater_verify_differences_total offset 1h)
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} has found copies of a row to differ. See "Copies that differ".'

      - alert: TidewaterCommitDiffered
        expr: increase(tidewater_spot_checks_failed_total[1h]) > 0 or (tidewater_spot_checks_failed_total > 0 unless tidewater_spot_checks_failed_total offset 1h)
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} has run a commit again, and got another answer or other rows. See "A commit that differs".'

      - alert: TidewaterCopiesDisputed
        expr: max(tidewater_verify_disputed_rows) > 0
        labels: {severity: page}
        annotations:
          summary: 'Copies of {{ $value }} rows differ with no clear majority, so none is rebuilt. Run `tidewater verify`.'

      # Allow more than a week if the database has over a terabyte.
      - alert: TidewaterCopiesNotCompared
        expr: max(changes(tidewater_verify_timestamp_seconds[1d])) == 0
        for: 6d
        labels: {severity: ticket}
        annotations:
          summary: No comparison has reached every copy for a week. Run `tidewater verify`.

      - alert: TidewaterAuditHasGaps
        expr: increase(tidewater_audit_left_out_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has left events out of audit/{{ $labels.file }}.log.'
