# Prometheus rules for the files that telwick-backup writes for the textfile collector of node_exporter.
# The metrics are timestamps, so they also age when their timer has stopped.
groups:
  - name: telwick-backup
    rules:
      - alert: TelwickBackupTooOld
        expr: time() - max by (instance) (telwick_backup_state_timestamp_seconds) > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "The newest restorable state is {{ $value | humanizeDuration }} old. Run telwick backup list on {{ $labels.instance }}."

      - alert: TelwickContinuousBackupBehind
        expr: time() - telwick_backup_state_timestamp_seconds{kind="continuous"} > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup is {{ $value | humanizeDuration }} behind. Run journalctl -u telwick-backup-follow on {{ $labels.instance }}."

      - alert: TelwickContinuousBackupMissing
        expr: telwick_backup_state_timestamp_seconds{kind="full"} unless on (instance) telwick_backup_state_timestamp_seconds{kind="continuous"}
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has no continuous backup. Run journalctl -u telwick-backup-follow on {{ $labels.instance }}."

      - alert: TelwickBackupMissing
        expr: absent(telwick_backup_state_timestamp_seconds) or (telwick_backup_broken_exports unless on (instance) telwick_backup_state_timestamp_seconds)
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "No backup is restorable, or its metrics do not arrive."

      - alert: TelwickBackupBroken
        expr: telwick_backup_broken_exports > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} exports are broken. telwick backup list on {{ $labels.instance }} says why."

      - alert: TelwickBackupTaskFailed
        expr: telwick_backup_task_exit_code > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The task {{ $labels.task }} exited with {{ $value }}. Run journalctl -u 'telwick-backup?{{ $labels.task }}.service' on {{ $labels.instance }}."

      - alert: TelwickBackupTaskOverdue
        expr: time() - telwick_backup_task_timestamp_seconds{task="drill"} > 8 * 86400 or time() - telwick_backup_task_timestamp_seconds{task!="drill"} > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The task {{ $labels.task }} has not run for {{ $value | humanizeDuration }}. Run systemctl list-timers on {{ $labels.instance }}."

      - alert: TelwickBackupTaskNeverRan
        expr: absent(telwick_backup_task_timestamp_seconds{task="prune"}) or absent(telwick_backup_task_timestamp_seconds{task="drill"})
        for: 8d
        labels: {severity: warning}
        annotations:
          summary: "No host has run the task {{ $labels.task }}. Enable telwick-backup-{{ $labels.task }}.timer."
