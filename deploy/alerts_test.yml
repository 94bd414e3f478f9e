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
