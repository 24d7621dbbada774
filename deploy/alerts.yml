# Example Prometheus rules. They expect the nodes in a scrape job named telwick.
groups:
  - name: telwick
    rules:
      - alert: TelwickNodeDown
        expr: up{job="telwick"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its replicas are replaced after dead-after."

      - alert: TelwickPartitionWithoutLeader
        expr: telwick_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replicas on {{ $labels.instance }} have no leader. Run telwick cluster status."

      - alert: TelwickUnderReplicated
        expr: sum by (job) (telwick_partitions_under_replicated) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions lack a replica, and repair has not restored it. Run telwick cluster status."

      - alert: TelwickNodeDegraded
        expr: telwick_node_problem{kind!="disk_full"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.kind }}. Run telwick cluster status."

      - alert: TelwickPeersUnreachable
        expr: telwick_peers_unreachable > 0 unless on () up{job="telwick"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} peers, although every node is up. Check the network."

      - alert: TelwickNodeNotReady
        expr: telwick_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not serving. Its /readyz says why."

      - alert: TelwickDataSetAside
        expr: increase(telwick_replicas_damaged_total[1h]) > 0 or increase(telwick_data_set_aside_total[1h]) > 0 or telwick_alarms > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found damaged or differing data. Read its log and check its disk."

      - alert: TelwickNodeReopening
        expr: increase(telwick_reopens_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} left service after a disk error or stall."

      - alert: TelwickDiskFull
        expr: telwick_node_problem{kind="disk_full"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a nearly full disk, which stops puts unless other nodes have room. Add space or nodes, or delete keys."

      - alert: TelwickDiskFilling
        expr: telwick_disk_free_bytes / telwick_disk_total_bytes < 0.2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 20% of its disk free."

      - alert: TelwickSlowWrites
        expr: histogram_quantile(0.99, rate(telwick_write_duration_seconds_bucket[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Write p99 on {{ $labels.instance }} is above 10 ms. Compare it with telwick_log_sync_duration_seconds."

      - alert: TelwickScansRefused
        expr: sum by (instance) (rate(telwick_page_refusals_total{code="overloaded"}[5m])) > sum by (instance) (rate(telwick_pages_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses more pages than it serves. Run fewer workers or add nodes."

      - alert: TelwickMovesFailing
        expr: increase(telwick_move_rollbacks_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Moves led by {{ $labels.instance }} keep rolling back."

      - alert: TelwickCertificateExpiring
        expr: telwick_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
