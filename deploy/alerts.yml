# Prometheus alert rules for Tallyport seats. They expect the scrape job "tallyport-seat".
# docs/monitoring.md says what to do about each alert.
groups:
  - name: tallyport
    rules:
      - alert: TallyportSeatDown
        expr: up{job="tallyport-seat"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Seat {{ $labels.instance }} does not answer scrapes."
      - alert: TallyportSeatNotReady
        expr: avg_over_time(tallyport_seat_phase{phase="ready"}[2m]) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Seat {{ $labels.instance }} accepts no jobs."
      - alert: TallyportQuorumAtRisk
        expr: sum without (owner) (tallyport_seat_peer_connected) <= 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} of 7 seats are connected, and the log needs 5."
      - alert: TallyportPeerBehind
        expr: tallyport_seat_peer_connected == 0 or tallyport_seat_peer_lag_rounds > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The seat of {{ $labels.owner }} is disconnected or lagging."
      # A restarted seat counts from 0 up to its earlier value, so the comparison is with the earlier maximum.
      - alert: TallyportNewEvidence
        expr: >
          tallyport_seat_evidence_records
          > (max_over_time(tallyport_seat_evidence_records[1d] offset 1h) or tallyport_seat_evidence_records * 0)
        labels: {severity: critical}
        annotations:
          summary: "The log recorded proof that {{ $labels.owner }} cheated."
      - alert: TallyportOwnerSuspect
        expr: sum without (device_owner) (tallyport_seat_standing_suspect) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The jobs of {{ $value }} owners avoid the workers of {{ $labels.worker_owner }}."
      - alert: TallyportKernelNotDeterministic
        expr: tallyport_seat_kernel_honest_owners_disagree == 1
        labels: {severity: critical}
        annotations:
          summary: "Honest owners disagree on {{ $labels.kernel }} version {{ $labels.version }}, so one input can be certified with two outputs."
      - alert: TallyportJobsFailing
        expr: >
          sum without (status) (rate(tallyport_seat_outcomes_total{status!="certified"}[5m]))
          / sum without (status) (rate(tallyport_seat_outcomes_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of jobs fail."
      - alert: TallyportRequestsRefused
        expr: >
          sum without (verdict) (rate(tallyport_seat_requests_total{verdict="refused"}[5m]))
          / sum without (verdict) (rate(tallyport_seat_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Seat {{ $labels.instance }} refuses {{ $value | humanizePercentage }} of requests."
      - alert: TallyportAcksSlow
        expr: histogram_quantile(0.99, rate(tallyport_seat_ack_latency_seconds_bucket[5m])) > 0.256
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 ack latency of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: TallyportSlotsBelowContract
        expr: >
          tallyport_seat_slots / tallyport_seat_contracted_slots < 0.9
          and on (job, instance, owner) tallyport_seat_info
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.owner }} has {{ $value | humanizePercentage }} of its contracted slots up."
      - alert: TallyportPolicyFallback
        expr: rate(tallyport_seat_policy_fallback_jobs_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The external placement policy of {{ $labels.instance }} is late or failing."
      - alert: TallyportSyncSlow
        expr: rate(tallyport_seat_wal_sync_seconds_total[5m]) / rate(tallyport_seat_wal_syncs_total[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A WAL sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average."
      - alert: TallyportLedgerIncomplete
        expr: tallyport_seat_missing_heights > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The ledger of {{ $labels.instance }} lacks {{ $value }} heights."
      - alert: TallyportDiskFilling
        expr: >
          tallyport_seat_disk_available_bytes < 0.1 * tallyport_seat_disk_size_bytes
          or predict_linear(tallyport_seat_disk_available_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within 6 hours."
