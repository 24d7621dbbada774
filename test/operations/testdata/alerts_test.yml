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
      - {series: 'telwick_node_problem{instance="full", kind="disk_full"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_node_problem{instance="blocked", kind="inbound_blocked"}', values: 0+0x9 1+0x20}
      - {series: 'telwick_node_problem{instance="brief", kind="disk_slow"}', values: 0+0x19 1 0+0x9}
      - {series: 'telwick_peers_unreachable{instance="cut"}', values: 0+0x9 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TelwickUnderReplicated"}', value: 1}
          - {labels: '{alertname="TelwickDiskFull", instance="full"}', value: 1}
          - {labels: '{alertname="TelwickNodeDegraded", instance="blocked"}', value: 1}
          - {labels: '{alertname="TelwickPeersUnreachable", instance="cut"}', value: 1}
          - {labels: '{alertname="TelwickSlowWrites", instance="slow"}', value: 1}
          - {labels: '{alertname="TelwickPartitionWithoutLeader", instance="no-quorum"}', value: 1}
          - {labels: '{alertname="TelwickDataSetAside", instance="corrupt"}', value: 1}
          - {labels: '{alertname="TelwickScansRefused", instance="busy"}', value: 1}
