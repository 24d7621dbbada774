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

      - alert: TelwickReplicasWaiting
        expr: telwick_replicas_recovering > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have not served since its restart. telwick cluster status names the nodes that they wait for."

      - alert: TelwickUnderReplicated
        expr: sum by (job) (telwick_partitions_under_replicated) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions lack a replica, and repair has not restored it. Run telwick cluster status."

      - alert: TelwickRepairWithheld
        expr: max by (job, reason) (telwick_repairs_withheld{reason!="maintenance"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The repair of {{ $value }} partitions is withheld ({{ $labels.reason }}). telwick cluster status names the remedy."

      - alert: TelwickReadOnly
        expr: sum by (job) (telwick_partitions_read_only) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions are read-only. telwick cluster set read-only off allows writes again."

      # Silence this on the destination of a following copy.
      - alert: TelwickLocked
        expr: sum by (job) (telwick_partitions_locked) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A copy locks {{ $value }} partitions, and other writes there fail. telwick cluster status names it."

      - alert: TelwickJobLagging
        expr: max by (job, job_name, kind) (telwick_job_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A following {{ $labels.kind }} is {{ $value }} s behind. Run telwick job list."

      - alert: TelwickNodeDegraded
        expr: telwick_node_problem{kind!~"disk_full|flapping"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.kind }}. Run telwick cluster status."

      # Scrapes of such a node fail in between, so this looks back instead of waiting.
      - alert: TelwickNodeFlapping
        expr: max_over_time(telwick_node_problem{kind="flapping"}[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps stopping and returning. Check it for pauses, restarts and network faults."

      # The second condition also holds for nodes that the controller cannot reach either.
      - alert: TelwickPeersUnreachable
        expr: telwick_peers_unreachable_while_up > 0 or telwick_peers_unreachable > scalar(count(up{job="telwick"} == 0) or vector(0))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach peers that are up. Check the network."

      - alert: TelwickNodeNotReady
        expr: telwick_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not serving. Its /readyz says why."

      # A counter can rise before the first scrape of a process. The paths remain until an operator deletes them.
      - alert: TelwickDataSetAside
        expr: telwick_quarantined_paths > 0 or telwick_alarms > 0 or increase(telwick_replicas_damaged_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found damaged or differing data. Read its log, check its disk, and follow docs/salvage.md before you delete what it has quarantined."

      - alert: TelwickNodeReopening
        expr: increase(telwick_reopens_total[15m]) > 0 or (telwick_reopens_total > 0 unless telwick_reopens_total offset 15m)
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
