rule_files: [../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'telwick_write_duration_seconds_bucket{instance="slow", le="0.01"}', values: 0+980x30}
      - {series: 'telwick_write_duration_seconds_bucket{instance="slow", le="0.02"}', values: 0+1000x30}
      - {series: 'telwick_write_duration_seconds_bucket{instance="slow", le="+Inf"}', values: 0+1000x30}
      - {series: 'telwick_write_duration_seconds_bucket{instance="fast", le="0.01"}', values: 0+995x30}
      - {series: 'telwick_write_duration_seconds_bucket{instance="fast", le="0.02"}', values: 0+1000x30}
      - {series: 'telwick_write_duration_seconds_bucket{instance="fast", le="+Inf"}', values: 0+1000x30}
      - {series: 'telwick_replicas_leaderless{instance="election"}', values: 0+0x19 1 0+0x9}
      - {series: 'telwick_replicas_leaderless{instance="no-quorum"}', values: 0+0x9 4+0x20}
      - {series: 'telwick_replicas_damaged_total{instance="corrupt"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_page_refusals_total{instance="busy", code="overloaded"}', values: 0+50x30}
      - {series: 'telwick_pages_total{instance="busy"}', values: 0+10x30}
      - {series: 'telwick_partitions_under_replicated{job="telwick", instance="first-leader"}', values: 3+0x9 0+0x20}
      - {series: 'telwick_partitions_under_replicated{job="telwick", instance="next-leader"}', values: 0+0x9 3+0x20}
      - {series: 'telwick_repairs_withheld{job="telwick", instance="controller", reason="no_room"}', values: 0+0x9 30+0x20}
      - {series: 'telwick_repairs_withheld{job="brief", instance="controller", reason="no_room"}', values: 0+0x19 2 0+0x9}
      - {series: 'telwick_partitions_read_only{job="telwick", instance="first-leader"}', values: 3+0x9 0+0x20}
      - {series: 'telwick_partitions_read_only{job="telwick", instance="next-leader"}', values: 0+0x9 3+0x20}
      - {series: 'telwick_partitions_read_only{job="cut-over", instance="brief"}', values: 0+0x14 3+0x15}
      - {series: 'telwick_partitions_locked{job="telwick", instance="destination"}', values: 2+0x30}
      - {series: 'telwick_partitions_locked{job="finished-copy", instance="destination"}', values: 2+0x17 0+0x12}
      - {series: 'telwick_job_lag_seconds{job="telwick", job_name="stalled", kind="copy"}', values: 0+60x30}
      - {series: 'telwick_job_lag_seconds{job="telwick", job_name="current", kind="copy"}', values: 1+0x18 90 90 1+0x9}
      - {series: 'telwick_node_problem{instance="full", kind="disk_full"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_node_problem{instance="blocked", kind="inbound_blocked"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_node_problem{instance="brief", kind="disk_slow"}', values: 0+0x19 1 0+0x9}
      - {series: 'telwick_peers_unreachable{instance="cut"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_node_problem{instance="flapping", kind="flapping"}', values: 0+0x13 1 stale 1 stale 1 stale stale}
      - {series: 'telwick_replicas_recovering{instance="waiting"}', values: 0+0x18 12+0x10}
      - {series: 'telwick_replicas_recovering{instance="restarted"}', values: 0+0x19 12 0+0x9}
      - {series: 'telwick_ready{instance="stuck"}', values: 1+0x8 0+0x20}
      - {series: 'telwick_ready{instance="restarted"}', values: 1+0x15 0+0x9}
      - {series: 'telwick_alarms{instance="differing"}', values: 0+0x19 1+0x9}
      - {series: 'telwick_reopens_total{instance="stalled"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_reopens_total{instance="recovered"}', values: 0 1+0x29}
      - {series: 'telwick_disk_free_bytes{instance="filling"}', values: 19+0x30}
      - {series: 'telwick_disk_total_bytes{instance="filling"}', values: 100+0x30}
      - {series: 'telwick_disk_free_bytes{instance="spacious"}', values: 21+0x30}
      - {series: 'telwick_disk_total_bytes{instance="spacious"}', values: 100+0x30}
      - {series: 'telwick_page_refusals_total{instance="serving", code="overloaded"}', values: 0+5x30}
      - {series: 'telwick_pages_total{instance="serving"}', values: 0+10x30}
      - {series: 'telwick_move_rollbacks_total{instance="failing"}', values: 0+1x30}
      - {series: 'telwick_move_rollbacks_total{instance="once"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_certificate_expiry_timestamp_seconds{instance="expiring"}', values: 2505600+0x30} # 29 days
      - {series: 'telwick_certificate_expiry_timestamp_seconds{instance="renewed"}', values: 2678400+0x30} # 31 days
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TelwickUnderReplicated"}', value: 1}
          - {labels: '{alertname="TelwickRepairWithheld"}', value: 1}
          - {labels: '{alertname="TelwickReadOnly"}', value: 1}
          - {labels: '{alertname="TelwickLocked"}', value: 1}
          - {labels: '{alertname="TelwickJobLagging"}', value: 1}
          - {labels: '{alertname="TelwickDiskFull", instance="full"}', value: 1}
          - {labels: '{alertname="TelwickNodeDegraded", instance="blocked"}', value: 1}
          - {labels: '{alertname="TelwickPeersUnreachable", instance="cut"}', value: 1}
          - {labels: '{alertname="TelwickSlowWrites", instance="slow"}', value: 1}
          - {labels: '{alertname="TelwickPartitionWithoutLeader", instance="no-quorum"}', value: 1}
          - {labels: '{alertname="TelwickDataSetAside", instance="corrupt"}', value: 1}
          - {labels: '{alertname="TelwickScansRefused", instance="busy"}', value: 1}
          - {labels: '{alertname="TelwickDataSetAside", instance="differing"}', value: 1}
          - {labels: '{alertname="TelwickNodeFlapping", instance="flapping"}', value: 1}
          - {labels: '{alertname="TelwickReplicasWaiting", instance="waiting"}', value: 1}
          - {labels: '{alertname="TelwickNodeNotReady", instance="stuck"}', value: 1}
          - {labels: '{alertname="TelwickNodeReopening", instance="stalled"}', value: 1}
          - {labels: '{alertname="TelwickDiskFilling", instance="filling"}', value: 1}
          - {labels: '{alertname="TelwickMovesFailing", instance="failing"}', value: 1}
          - {labels: '{alertname="TelwickCertificateExpiring", instance="expiring"}', value: 1}

  - name: A node that is down hides no cut link, and counts as none
    interval: 1m
    input_series:
      - {series: 'up{job="telwick", instance="down"}', values: 1+0x5 0+0x10}
      - {series: 'up{job="telwick", instance="restarted"}', values: 1+0x7 0 1+0x7}
      - {series: 'up{job="other", instance="unrelated"}', values: 0+0x15}
      - {series: 'telwick_peers_unreachable{instance="peer-of-down"}', values: 0+0x5 1+0x10}
      - {series: 'telwick_peers_unreachable_while_up{instance="peer-of-down"}', values: 0+0x5 1 0+0x9}
      - {series: 'telwick_peers_unreachable{instance="cut"}', values: 0+0x5 1+0x10}
      - {series: 'telwick_peers_unreachable_while_up{instance="cut"}', values: 0+0x5 1+0x10}
      - {series: 'telwick_peers_unreachable{instance="cut-peer-of-down"}', values: 0+0x5 2+0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TelwickNodeDown", instance="down"}', value: 1}
          - {labels: '{alertname="TelwickPeersUnreachable", instance="cut"}', value: 1}
          - {labels: '{alertname="TelwickPeersUnreachable", instance="cut-peer-of-down"}', value: 1}

  - name: A node returns after 90 minutes, and fails before its first scrape
    interval: 1m
    input_series:
      - {series: 'telwick_data_set_aside_total{instance="returned"}', values: 0+0x9 stale _x89 1+0x10}
      - {series: 'telwick_quarantined_paths{instance="returned"}', values: 0+0x9 stale _x89 1+0x10}
      - {series: 'telwick_reopens_total{instance="returned"}', values: 0+0x9 stale _x89 1+0x10}
      - {series: 'telwick_quarantined_paths{instance="cleaned"}', values: 1+0x50 0+0x60}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples:
          - {labels: '{alertname="TelwickDataSetAside", instance="returned"}', value: 1}
          - {labels: '{alertname="TelwickNodeReopening", instance="returned"}', value: 1}
