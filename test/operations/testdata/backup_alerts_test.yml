rule_files: [../../../deploy/backup/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series: # They end after 9 days, at the time 777600.
      - {series: 'telwick_backup_state_timestamp_seconds{instance="current", kind="full"}', values: 687600+0x2592} # 25 hours
      - {series: 'telwick_backup_state_timestamp_seconds{instance="current", kind="incremental"}', values: 0+0x2592}
      - {series: 'telwick_backup_state_timestamp_seconds{instance="following", kind="continuous"}', values: 777000+0x2592} # 10 minutes
      - {series: 'telwick_backup_state_timestamp_seconds{instance="following", kind="full"}', values: 687600+0x2592}
      - {series: 'telwick_backup_state_timestamp_seconds{instance="stopped", kind="continuous"}', values: 776400+0x2592} # 20 minutes
      - {series: 'telwick_backup_broken_exports{instance="current"}', values: 0+0x2590 1 1}
      - {series: 'telwick_backup_state_timestamp_seconds{instance="old", kind="full"}', values: 680400+0x2592} # 27 hours
      - {series: 'telwick_backup_broken_exports{instance="old"}', values: 1+0x2592}
      - {series: 'telwick_backup_broken_exports{instance="empty"}', values: 0+0x2592}
      - {series: 'telwick_backup_task_exit_code{instance="finding", task="audit"}', values: 1+0x2592}
      - {series: 'telwick_backup_task_exit_code{instance="retrying", task="export"}', values: 0+0x2590 3 3}
      - {series: 'telwick_backup_task_timestamp_seconds{instance="current", task="drill"}', values: 172800+0x2592} # 7 days
      - {series: 'telwick_backup_task_timestamp_seconds{instance="current", task="prune"}', values: 691200+0x2592} # 1 day
      - {series: 'telwick_backup_task_timestamp_seconds{instance="no-drill", task="drill"}', values: 0+0x2592}
      - {series: 'telwick_backup_task_timestamp_seconds{instance="no-prune", task="prune"}', values: 518400+0x2592} # 3 days
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9d
        exp_samples:
          - {labels: '{alertname="TelwickBackupTooOld", instance="old"}', value: 1}
          - {labels: '{alertname="TelwickContinuousBackupBehind", instance="stopped"}', value: 1}
          - {labels: '{alertname="TelwickContinuousBackupMissing", instance="current"}', value: 1}
          - {labels: '{alertname="TelwickContinuousBackupMissing", instance="old"}', value: 1}
          - {labels: '{alertname="TelwickBackupBroken", instance="old"}', value: 1}
          - {labels: '{alertname="TelwickBackupMissing", instance="empty"}', value: 1}
          - {labels: '{alertname="TelwickBackupTaskFailed", instance="finding"}', value: 1}
          - {labels: '{alertname="TelwickBackupTaskOverdue", instance="no-drill"}', value: 1}
          - {labels: '{alertname="TelwickBackupTaskOverdue", instance="no-prune"}', value: 1}

  - name: No metric arrives
    interval: 5m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TelwickBackupMissing"}', value: 1}
      - expr: count by (alertname, task) (ALERTS{alertstate="firing", task!=""})
        eval_time: 9d
        exp_samples:
          - {labels: '{alertname="TelwickBackupTaskNeverRan", task="prune"}', value: 1}
          - {labels: '{alertname="TelwickBackupTaskNeverRan", task="drill"}', value: 1}
