# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy seat raises nothing, also after a restart with old evidence and with a rival's slots down
    interval: 1m
    input_series:
      - {series: 'up{job="tallyport-seat"}', values: 1x120}
      - {series: 'tallyport_seat_info{owner="a"}', values: 1x120}
      - {series: 'tallyport_seat_phase{phase="ready"}', values: 1x100 0 1x18}
      - {series: 'tallyport_seat_evidence_records{owner="b"}', values: 3x100 0 3x18}
      - {series: 'tallyport_seat_slots{owner="b"}', values: 0x120}
      - {series: 'tallyport_seat_contracted_slots{owner="b"}', values: 64x120}
      - {series: 'tallyport_seat_outcomes_total{status="certified"}', values: 0+1000x120}
      - {series: 'tallyport_seat_outcomes_total{status="input_unavailable"}', values: 0+1x120}
      - {series: 'tallyport_seat_disk_available_bytes', values: 9000-1x120}
      - {series: 'tallyport_seat_disk_size_bytes', values: 10000x120}
    promql_expr_test:
      - {eval_time: 2h, expr: 'count_over_time(ALERTS{alertstate="firing"}[50m])', exp_samples: []}

  - name: each of the 15 alerts fires on its condition
    interval: 1m
    input_series:
      - {series: 'up{job="tallyport-seat"}', values: 0x120}
      - {series: 'tallyport_seat_info{owner="a"}', values: 1x120}
      - {series: 'tallyport_seat_phase{phase="ready"}', values: 0x120}
      - {series: 'tallyport_seat_peer_connected{owner="b"}', values: 0x120}
      - {series: 'tallyport_seat_evidence_records{owner="b"}', values: 3x100 4x19}
      - {series: 'tallyport_seat_standing_suspect{device_owner="a",worker_owner="b"}', values: 1x120}
      - {series: 'tallyport_seat_outcomes_total{status="certified"}', values: 0+100x120}
      - {series: 'tallyport_seat_outcomes_total{status="no_agreement"}', values: 0+2x120}
      - {series: 'tallyport_seat_requests_total{verdict="pending"}', values: 0+100x120}
      - {series: 'tallyport_seat_requests_total{verdict="refused"}', values: 0+10x120}
      - {series: 'tallyport_seat_ack_latency_seconds_bucket{le="0.512"}', values: 0+10x120}
      - {series: 'tallyport_seat_ack_latency_seconds_bucket{le="+Inf"}', values: 0+100x120}
      - {series: 'tallyport_seat_slots{owner="a"}', values: 32x120}
      - {series: 'tallyport_seat_contracted_slots{owner="a"}', values: 64x120}
      - {series: 'tallyport_seat_policy_fallback_jobs_total', values: 0+1x120}
      - {series: 'tallyport_seat_wal_sync_seconds_total', values: 0+30x120}
      - {series: 'tallyport_seat_wal_syncs_total', values: 0+1000x120}
      - {series: 'tallyport_seat_missing_heights', values: 5x120}
      - {series: 'tallyport_seat_kernel_honest_owners_disagree{kernel="k",version="1"}', values: 1x120}
      - {series: 'tallyport_seat_disk_available_bytes', values: 9000-30x120}
      - {series: 'tallyport_seat_disk_size_bytes', values: 10000x120}
    promql_expr_test:
      - eval_time: 2h
        expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        exp_samples: [{labels: "{}", value: 15}]

  - name: invalid requests count as failed jobs
    interval: 1m
    input_series:
      - {series: 'tallyport_seat_outcomes_total{status="certified"}', values: 0+100x20}
      - {series: 'tallyport_seat_outcomes_total{status="invalid_request"}', values: 0+2x20}
    promql_expr_test:
      - {eval_time: 20m, expr: 'count(ALERTS{alertname="TallyportJobsFailing",alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}

  - name: disputed jobs alone blame no kernel
    interval: 1m
    input_series:
      - {series: 'tallyport_seat_kernel_disputed_jobs_total{kernel="exact",version="1"}', values: 0+100x20}
      - {series: 'tallyport_seat_kernel_honest_owners_disagree{kernel="exact",version="1"}', values: 0x20}
      - {series: 'tallyport_seat_kernel_honest_owners_disagree{kernel="float",version="2"}', values: 0x19 1}
    alert_rule_test:
      - eval_time: 20m
        alertname: TallyportKernelNotDeterministic
        exp_alerts:
          - exp_labels: {severity: critical, kernel: float, version: "2"}
            exp_annotations: {summary: "Honest owners disagree on float version 2, so one input can be certified with two outputs."}

  - name: a worker's restart, a burst, a short outage of a gateway and clients' mistakes raise nothing
    interval: 1m
    input_series:
      - {series: 'up{job="tallyport-worker"}', values: 1x100 0 1x18}
      - {series: 'tallyport_worker_ready', values: 1x100 0 0 1x17}
      - {series: 'tallyport_worker_runs_started_total', values: 0+1000x100 0+1000x19}
      - {series: 'tallyport_worker_runs_failed_total', values: 0+5x100 0+5x19}
      - {series: 'tallyport_worker_relayed_jobs_total', values: 0+1000x120}
      - {series: 'tallyport_worker_refusals_total', values: 0x100 900x19}
      - {series: 'tallyport_worker_input_memory_bytes', values: 300x100 1000x4 300x14}
      - {series: 'tallyport_worker_input_memory_limit_bytes', values: 1000x120}
      - {series: 'tallyport_worker_kept_inputs_write_errors_total', values: 7x100 0x19}
      - {series: 'up{job="tallyport-gateway"}', values: 1x100 0 1x18}
      - {series: 'tallyport_gateway_oldest_open_job_seconds', values: 0x100 60+60x3 0x15}
      - {series: 'tallyport_gateway_blocked_devices', values: 0x100 1x2 0x16}
      - {series: 'tallyport_gateway_jobs_certified_total', values: 0+1000x120}
      - {series: 'tallyport_gateway_jobs_failed_total', values: 0+5x120}
      - {series: 'tallyport_gateway_refusals_total{source="http",code="unauthenticated"}', values: 0+100x120}
      - {series: 'tallyport_gateway_refusals_total{source="http",code="too_many_jobs"}', values: 0x100 50x19}
      - {series: 'tallyport_gateway_disk_free_bytes', values: 9000-1x120}
      - {series: 'tallyport_gateway_disk_min_free_bytes', values: 256x120}
      - {series: 'tallyport_gateway_broker_connected', values: 1x100 0 1x18}
      - {series: 'tallyport_gateway_webhook_blocked{webhook="customs"}', values: 0x100 1x4 0x14}
    promql_expr_test:
      - {eval_time: 2h, expr: 'count_over_time(ALERTS{alertstate="firing"}[50m])', exp_samples: []}

  - name: each of the 6 alerts for workers fires on its condition
    interval: 1m
    input_series:
      - {series: 'up{job="tallyport-worker"}', values: 0x30}
      - {series: 'tallyport_worker_ready', values: 0x30}
      - {series: 'tallyport_worker_runs_started_total', values: 0+1000x30}
      - {series: 'tallyport_worker_runs_failed_total', values: 0+20x30}
      - {series: 'tallyport_worker_relayed_jobs_total', values: 0+1000x30}
      - {series: 'tallyport_worker_refusals_total', values: 0+60x30}
      - {series: 'tallyport_worker_input_memory_bytes', values: 900x30}
      - {series: 'tallyport_worker_input_memory_limit_bytes', values: 1000x30}
      - {series: 'tallyport_worker_kept_inputs_write_errors_total{instance="a"}', values: 0x25 1x4}
      - {series: 'tallyport_worker_kept_inputs_queue_full_total{instance="b"}', values: 0x25 1x4}
      - {series: 'tallyport_worker_kept_inputs_evicted_bytes_total{instance="c"}', values: 0x25 1x4}
    promql_expr_test:
      - {eval_time: 30m, expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', exp_samples: [{labels: '{}', value: 6}]}
      - {eval_time: 30m, expr: 'count(ALERTS{alertname="TallyportWorkerLosingKeptInputs"})', exp_samples: [{labels: '{}', value: 3}]}

  - name: each of the 8 alerts for gateways fires on its condition
    interval: 1m
    input_series:
      - {series: 'up{job="tallyport-gateway"}', values: 0x30}
      - {series: 'tallyport_gateway_oldest_open_job_seconds', values: 0+60x30}
      - {series: 'tallyport_gateway_blocked_devices', values: 1x30}
      - {series: 'tallyport_gateway_jobs_certified_total', values: 0x30}
      - {series: 'tallyport_gateway_jobs_failed_total', values: 0+1x30}
      - {series: 'tallyport_gateway_refusals_total{source="mqtt",code="disk_full"}', values: 0+1x30}
      - {series: 'tallyport_gateway_disk_free_bytes{instance="low"}', values: 500x30}
      - {series: 'tallyport_gateway_disk_min_free_bytes{instance="low"}', values: 256x30}
      - {series: 'tallyport_gateway_disk_free_bytes{instance="falling"}', values: 9000-30x30}
      - {series: 'tallyport_gateway_disk_min_free_bytes{instance="falling"}', values: 256x30}
      - {series: 'tallyport_gateway_broker_connected', values: 0x30}
      - {series: 'tallyport_gateway_webhook_blocked{webhook="customs"}', values: 1x30}
    promql_expr_test:
      - {eval_time: 30m, expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', exp_samples: [{labels: '{}', value: 8}]}
      - {eval_time: 30m, expr: 'count(ALERTS{alertname="TallyportGatewayDiskFilling",alertstate="firing"})', exp_samples: [{labels: '{}', value: 2}]}
