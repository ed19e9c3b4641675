# Prometheus alert rules. Scrape every node's http_address in a job named "quorate", and give the targets of
# each cluster a label "cluster".
groups:
  - name: quorate
    rules:
      - alert: QuorateNoMaster
        expr: |
          count by (cluster) (up{job="quorate"}) unless count by (cluster) (quorate_is_master == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Cluster {{ $labels.cluster }} has no master, so it commits no write.

      - alert: QuorateConflictingCommits
        expr: quorate_has_conflicting_commits == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds commits that the cluster lacks. Keep its data directory."

      - alert: QuorateIrreproducibleEntry
        expr: quorate_has_irreproducible_entry == 1
        labels: {severity: critical}
        annotations:
          summary: "No node that {{ $labels.instance }} reaches can execute an entry of the log. Keep all data directories."

      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: QuorateNodeRestarting
        expr: changes(quorate_start_timestamp_seconds[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Check whether the cluster can still lose a site."

      - alert: QuorateNodeNotServing
        expr: quorate_can_serve == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses clients: it is cut off, or catching up."

      - alert: QuorateVoterStalled
        expr: quorate_is_stalled_voter == 1 and quorate_can_serve == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves, but does not vote. Check whether the cluster can still lose a site."

      - alert: QuorateVoterUnreachable
        expr: quorate_unreachable_voters > 0 and quorate_is_master == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The master does not reach {{ $value }} voters. Check whether the cluster can still lose a site.

      - alert: QuorateFrequentElections
        expr: max by (cluster) (changes(quorate_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Cluster {{ $labels.cluster }} changed its term {{ $value }} times in 15 minutes.

      - alert: QuorateNodeLagging
        expr: quorate_commit_index - quorate_applied_index > 50000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not applied {{ $value }} committed entries."

      - alert: QuorateSlowWrites
        expr: |
          histogram_quantile(0.99, sum by (cluster, instance, le)
            (rate(quorate_phase_seconds_bucket{phase="client_write"}[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 write latency at {{ $labels.instance }} is {{ $value | humanizeDuration }}.

      - alert: QuorateBusy
        expr: sum by (cluster) (rate(quorate_client_errors_total{sqlstate="53000"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Cluster {{ $labels.cluster }} refuses {{ $value | humanize }} commands a second as busy.

      - alert: QuorateJobsDelayed
        expr: quorate_oldest_job_age_seconds > 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The oldest pending job has waited {{ $value | humanizeDuration }}.

      - alert: QuorateDataDamaged
        expr: max_over_time(quorate_damaged_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has read data that fails its checksum."

      - alert: QuorateDiskFilling
        expr: |
          quorate_disk_available_bytes < 0.1 * quorate_disk_capacity_bytes
            or predict_linear(quorate_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is over 90% full, or will be full within 6 hours.

      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The TLS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
