# For `promtool test rules`: a healthy cluster raises no alert, and a failing one raises each.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="quorate", cluster="good", instance="a1"}', values: 1x20}
      - {series: 'quorate_is_master{cluster="good", instance="a1"}', values: 1x20}
      - {series: 'quorate_has_conflicting_commits{cluster="good", instance="a1"}', values: 0x20}
      - {series: 'quorate_has_irreproducible_entry{cluster="good", instance="a1"}', values: 0x20}
      - {series: 'quorate_can_serve{cluster="good", instance="a1"}', values: 1x20}
      - {series: 'quorate_start_timestamp_seconds{cluster="good", instance="a1"}', values: 0x10 600x10}
      - {series: 'quorate_is_stalled_voter{cluster="good", instance="a1"}', values: 0x20}
      - {series: 'quorate_unreachable_voters{cluster="good", instance="a1"}', values: 0x20}
      - {series: 'quorate_term{cluster="good", instance="a1"}', values: 1x10 2x10}
      - {series: 'quorate_commit_index{cluster="good", instance="a1"}', values: 100+1000x20}
      - {series: 'quorate_applied_index{cluster="good", instance="a1"}', values: 0+1000x20}
      - {series: 'quorate_oldest_job_age_seconds{cluster="good", instance="a1"}', values: 1x20}
      - {series: 'quorate_disk_available_bytes{cluster="good", instance="a1"}', values: 900-1x20}
      - {series: 'quorate_disk_capacity_bytes{cluster="good", instance="a1"}', values: 1000x20}

      - {series: 'up{job="quorate", cluster="down", instance="a1"}', values: 0x20}

      - {series: 'quorate_is_master{cluster="bad", instance="a1"}', values: 1x20}
      - {series: 'quorate_has_conflicting_commits{cluster="bad", instance="a1"}', values: 1x20}
      - {series: 'quorate_has_irreproducible_entry{cluster="bad", instance="a1"}', values: 1x20}
      - {series: 'quorate_can_serve{cluster="bad", instance="a1"}', values: 0x20}
      - {series: 'quorate_can_serve{cluster="bad", instance="b1"}', values: 1x20}
      - {series: 'quorate_start_timestamp_seconds{cluster="bad", instance="b1"}', values: 0+60x20}
      - {series: 'quorate_is_stalled_voter{cluster="bad", instance="b1"}', values: 1x20}
      - {series: 'quorate_unreachable_voters{cluster="bad", instance="a1"}', values: 2x20}
      - {series: 'quorate_term{cluster="bad", instance="a1"}', values: 1+1x20}
      - {series: 'quorate_commit_index{cluster="bad", instance="a1"}', values: 0+10000x20}
      - {series: 'quorate_applied_index{cluster="bad", instance="a1"}', values: 0x20}
      - {series: 'quorate_phase_seconds_bucket{cluster="bad", phase="client_write", le="0.25"}', values: 0+9x20}
      - {series: 'quorate_phase_seconds_bucket{cluster="bad", phase="client_write", le="1"}', values: 0+10x20}
      - {series: 'quorate_phase_seconds_bucket{cluster="bad", phase="client_write", le="+Inf"}', values: 0+10x20}
      - {series: 'quorate_client_errors_total{cluster="bad", sqlstate="53000"}', values: 0+600x20}
      - {series: 'quorate_oldest_job_age_seconds{cluster="bad", instance="a1"}', values: 0+60x20}
      - {series: 'quorate_damaged_reads_total{cluster="bad", instance="a1"}', values: 0 3 0x18}
      - {series: 'quorate_disk_available_bytes{cluster="bad", instance="a1"}', values: 900-10x20}
      - {series: 'quorate_disk_capacity_bytes{cluster="bad", instance="a1"}', values: 1000x20}
      - {series: 'quorate_certificate_expiry_timestamp_seconds{cluster="bad", instance="a1"}', values: 86400x20}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateNoMaster", cluster="down"}', value: 1}
          - {labels: '{alertname="QuorateNodeDown", cluster="down"}', value: 1}
          - {labels: '{alertname="QuorateConflictingCommits", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateIrreproducibleEntry", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateNodeRestarting", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateNodeNotServing", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateVoterStalled", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateVoterUnreachable", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateFrequentElections", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateNodeLagging", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateSlowWrites", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateBusy", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateJobsDelayed", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateDataDamaged", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateDiskFilling", cluster="bad"}', value: 1}
          - {labels: '{alertname="QuorateCertificateExpiring", cluster="bad"}', value: 1}
