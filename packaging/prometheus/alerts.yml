# For one deployment, scraped as the job "privacy-relay". docs/guides/runbook.md has a section for each alert.
groups:
  - name: privacy-relay-scaling
    rules:
      # The share of the admission limit that streams take. New streams are refused at 1.
      - record: privacy_relay:pool_load:ratio
        expr: |
          max by (namespace, cell) (privacy_relay_admitted_load)
            / (max by (namespace, cell) (privacy_relay_admitted_load + privacy_relay_remaining_capacity) > 0)

  - name: privacy-relay-frames
    rules:
      # Frames that a publisher or an administrator turned black do not count.
      - alert: BlackFrames
        expr: |
          sum by (reason) (rate(privacy_relay_black_frames_total{reason!~"invalid_input|rate_limited|forced"}[1m]))
            > scalar(sum(rate(privacy_relay_verified_frames_total[1m]))) / 1000
        for: 30s
        labels: {severity: page}
        annotations: {summary: "More than 0.1% of frames are black: {{ $labels.reason }}"}
      - alert: HighFrameDelay
        expr: histogram_quantile(0.99, sum by (le) (rate(privacy_relay_frame_delay_seconds_bucket[1m]))) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The p99 delay is above 100 ms; frames turn black at 140 ms"}
      - alert: RelayWithoutLease
        expr: privacy_relay_face_quorum_lease == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has no lease from a majority of controllers"}
      - alert: AuditLogIncomplete
        expr: |
          increase(privacy_relay_audit_dropped_records_total[10m]) > 0
            or increase(privacy_relay_audit_uncopied_blocks_total[10m]) > 0
            or privacy_relay_audit_file_failed == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit log, or copy it to another relay"}
      - alert: RelayStateFileFailing
        expr: privacy_relay_state_file_failing == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its state file, so force-black needs the controllers"}

  - name: privacy-relay-control
    rules:
      - alert: NodeDown
        expr: up{job="privacy-relay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      # Service discovery drops a relay or worker that has disconnected, so NodeDown does not cover it.
      - alert: NodeMissing
        expr: max by (cell) (privacy_relay_missing_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} relays or workers have left without a drain"}
      - alert: EventsDropped
        expr: increase(privacy_relay_events_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} drops events, because their receiver is too slow"}
      - alert: NoAdmissionLeader
        expr: |
          absent(privacy_relay_is_leader == 1)
            or (max by (cell) (up{job="privacy-relay",cell!=""}) unless max by (cell) (privacy_relay_is_leader == 1))
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No controller leads, so no stream can start"}
      - alert: ManyWorkersQuarantined
        expr: max by (cell) (privacy_relay_pool_quarantined_workers / privacy_relay_pool_workers) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the workers are in quarantine"}
      - alert: CapacityLow
        expr: privacy_relay_remaining_capacity < 0.05 * privacy_relay_admitted_load
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "New streams are refused, or soon will be"}
      - alert: StreamsShed
        expr: privacy_relay_shed_streams > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} streams are black for lack of worker capacity"}
      - alert: RelaySelfTestFailed
        expr: increase(privacy_relay_canary_self_test_failures_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} miscalculates its canaries"}
      - alert: RelayOverloaded
        expr: privacy_relay_relay_shed_frames_per_second > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Streams on {{ $labels.instance }} are black for lack of CPU time or workers"}
      - alert: RelayEjected
        expr: privacy_relay_relay_ejected == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gets no streams because it is slow: {{ $labels.cause }}"}
      - alert: CertificateExpiresSoon
        expr: min(privacy_relay_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires in {{ $value | humanizeDuration }}"}

  - name: privacy-relay-store
    rules:
      - alert: StoreUnavailable
        expr: |
          absent(privacy_relay_store_is_leader == 1)
            or (max by (cell) (up{job="privacy-relay",cell!=""}) unless max by (cell) (privacy_relay_store_is_leader == 1))
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The store has no leader, so face writes and new streams fail"}
      - alert: StoreRefusesWrites
        expr: max by (cell) (privacy_relay_store_is_writable) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No controller can write to the store; `privacy-relay status` names the cause"}
      - alert: StoreErasureOverdue
        expr: time() - privacy_relay_store_erasure_timestamp_seconds > privacy_relay_store_erasure_period_seconds + 600
        for: 4m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} may hold deleted faces for longer than stated"}
      - alert: ChangeRecordIncomplete
        expr: |
          increase(privacy_relay_change_record_dropped_writes_total[10m]) > 0
            or privacy_relay_change_record_file_failed == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its change record"}
      - alert: StoreMemberNotVoting
        expr: privacy_relay_store_is_voting == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not rejoined the store"}
      - alert: StoreNearQuota
        expr: privacy_relay_store_database_bytes / privacy_relay_store_quota_bytes > 0.8
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota"}
      - alert: StoreDiskLow
        expr: privacy_relay_store_free_bytes < 1.25 * privacy_relay_store_required_free_bytes
        for: 5m  # An erasure itself uses that space for a short time.
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} may lack the disk space to erase deleted faces or to rejoin"}
      - alert: RegistryAlarm
        expr: privacy_relay_registry_alarm == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} finds the store rolled back or unreadable"}
      - alert: RegistryWaits
        expr: privacy_relay_registry_waits > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} waits for silent relays, so deletions or new relays may be blocked"}
