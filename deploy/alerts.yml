# Prometheus alert rules. They expect the scrape jobs "tallyport-seat", "tallyport-worker" and "tallyport-gateway".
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
  - name: tallyport-worker
    rules:
      - alert: TallyportWorkerDown
        expr: up{job="tallyport-worker"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} does not answer scrapes."
      - alert: TallyportWorkerNotReady
        expr: avg_over_time(tallyport_worker_ready[5m]) < 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} gets no jobs."
      - alert: TallyportWorkerRunsFailing
        expr: rate(tallyport_worker_runs_failed_total[5m]) / rate(tallyport_worker_runs_started_total[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the runs on {{ $labels.instance }} fail."
      - alert: TallyportWorkerRefusing
        expr: rate(tallyport_worker_refusals_total[5m]) / rate(tallyport_worker_relayed_jobs_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} gives {{ $value | humanize }} refusals for each request that it takes."
      - alert: TallyportWorkerInputMemoryFull
        expr: avg_over_time(tallyport_worker_input_memory_bytes[5m]) / tallyport_worker_input_memory_limit_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its input memory."
      - alert: TallyportWorkerLosingKeptInputs
        expr: >
          increase(tallyport_worker_kept_inputs_write_errors_total[10m]) > 0
          or increase(tallyport_worker_kept_inputs_queue_full_total[10m]) > 0
          or increase(tallyport_worker_kept_inputs_evicted_bytes_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} does not keep every input for its retention time."
  - name: tallyport-gateway
    rules:
      - alert: TallyportGatewayDown
        expr: up{job="tallyport-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer scrapes."
      - alert: TallyportGatewayBacklog
        expr: tallyport_gateway_oldest_open_job_seconds > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The oldest job of gateway {{ $labels.instance }} has waited {{ $value | humanizeDuration }}."
      - alert: TallyportGatewayDevicesBlocked
        expr: tallyport_gateway_blocked_devices > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} devices of gateway {{ $labels.instance }} cannot submit."
      - alert: TallyportGatewayJobsFailing
        expr: >
          rate(tallyport_gateway_jobs_failed_total[5m])
          / (rate(tallyport_gateway_jobs_failed_total[5m]) + rate(tallyport_gateway_jobs_certified_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the jobs of gateway {{ $labels.instance }} fail."
      - alert: TallyportGatewayRefusing
        expr: sum without (source) (rate(tallyport_gateway_refusals_total{code=~"too_many_jobs|disk_full|internal"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses valid jobs with {{ $labels.code }}."
      - alert: TallyportGatewayDiskFilling
        expr: >
          tallyport_gateway_disk_free_bytes < 2 * tallyport_gateway_disk_min_free_bytes
          or predict_linear(tallyport_gateway_disk_free_bytes[1h], 6 * 3600) < tallyport_gateway_disk_min_free_bytes
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The disk of gateway {{ $labels.instance }} is nearly full, or will be within 6 hours."
      - alert: TallyportGatewayBrokerDisconnected
        expr: avg_over_time(tallyport_gateway_broker_connected[2m]) < 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} is not subscribed at its MQTT broker."
      - alert: TallyportGatewayWebhookBlocked
        expr: tallyport_gateway_webhook_blocked == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Webhook {{ $labels.webhook }} of gateway {{ $labels.instance }} delivers nothing."
