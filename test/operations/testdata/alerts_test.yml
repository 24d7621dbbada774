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
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TelwickSlowWrites", instance="slow"}', value: 1}
          - {labels: '{alertname="TelwickPartitionWithoutLeader", instance="no-quorum"}', value: 1}
          - {labels: '{alertname="TelwickDataSetAside", instance="corrupt"}', value: 1}
          - {labels: '{alertname="TelwickScansRefused", instance="busy"}', value: 1}
