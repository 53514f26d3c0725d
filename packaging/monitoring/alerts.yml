# Prometheus alert rules for a scrape job named atsfs. The sections named are in docs/guide.md and docs/runbook.md.
groups:
  - name: atsfs
    rules:
      - alert: AtsfsDaemonDown
        expr: up{job="atsfs"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The daemon does not answer. See: A dead host"}
      - alert: AtsfsHostWasFenced
        expr: increase(atsfs_fences_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The guests of this host get I/O errors. See: A fenced host"}
      - alert: AtsfsGuestsAreStopped
        expr: atsfs_stopped_guests > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Guests of this host wait to be resumed or ended. See: A fenced host"}
      - alert: AtsfsHostCannotRejoin
        expr: atsfs_fenced == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "This host serves nothing. See: A fenced host"}
      - alert: AtsfsHeartbeatOverdue
        expr: atsfs_heartbeat_age_seconds > 5 and atsfs_fenced == 0
        labels: {severity: warning}
        annotations: {summary: "The array does not answer this host. See: An array outage"}
      - alert: AtsfsPathDown
        expr: atsfs_usable_paths + atsfs_standby_paths + atsfs_spare_paths < atsfs_paths
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A path to the LUN does not work. See: A path is down"}
      - alert: AtsfsPathAvoided
        expr: atsfs_path_in_use{trouble!=""} >= 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A path to the LUN is slow or unsteady. See: A path is down"}
      - alert: AtsfsArrayIsSlow
        expr: histogram_quantile(0.5, sum by (instance, volume, le) (rate(atsfs_path_command_duration_seconds_bucket[5m]))) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Most small commands take over 25 ms. See: A slow VM"}
      - alert: AtsfsHostIsSilent
        expr: atsfs_silent_hosts > 0
        labels: {severity: warning}
        annotations: {summary: "Another host has no heartbeat, and will be taken over. See: A dead host"}
      - alert: AtsfsTookOverAHost
        expr: increase(atsfs_takeovers_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "This host recovered another. See: A dead host"}
      - alert: AtsfsVolumeNearlyFull
        expr: atsfs_volume_used_bytes / atsfs_volume_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Less than 10% is free. See: A full volume"}
      - alert: AtsfsVolumeIsFull
        expr: atsfs_volume_used_bytes / atsfs_volume_bytes > 0.99
        labels: {severity: critical}
        annotations: {summary: "Less than 1% is free. See: A full volume"}
      - alert: AtsfsVolumeIsFilling
        expr: predict_linear(atsfs_volume_used_bytes[6h], 3 * 86400) > atsfs_volume_bytes
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At this rate the volume is full within three days. See: A full volume"}
      - alert: AtsfsGuestsWait
        expr: atsfs_waiting_images > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Requests of this host's guests wait or have paused them, and atsfs top names the images. See: A full volume"}
      - alert: AtsfsDamageWasMet
        expr: increase(atsfs_damage_met_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A request has failed for damaged metadata. Run atsfs check"}
      - alert: AtsfsFirstWritesWait
        expr: rate(atsfs_pool_waits_total[5m]) > 0.1 * rate(atsfs_first_writes_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Images grow faster than the array zeroes. See: Slow first writes"}
      - alert: AtsfsRequestsFail
        expr: increase(atsfs_request_failures_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Requests fail on this host. The daemon's log says why"}
      - alert: AtsfsBackupsHaveStopped
        expr: time() - atsfs_backup_round_timestamp_seconds > 36 * 3600
        labels: {severity: warning}
        annotations: {summary: "No round of a daily job has ended lately. Run atsfs backup status. See: Back up"}
      - alert: AtsfsBackupIsTooOld
        expr: time() - atsfs_backup_last_good_timestamp_seconds > 26 * 3600
        labels: {severity: warning}
        annotations: {summary: "The backups of a file keep failing. Run atsfs backup status. See: Back up"}
