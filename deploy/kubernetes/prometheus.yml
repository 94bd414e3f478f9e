# For a Prometheus in the namespace "monitoring" that may list the pods of "tallyport". Each pod's label names its job.
scrape_configs:
  - job_name: tallyport
    kubernetes_sd_configs:
      - role: pod
        namespaces: {names: [tallyport]}
    relabel_configs:
      - {source_labels: [__meta_kubernetes_pod_controller_kind, __meta_kubernetes_pod_container_port_name], regex: StatefulSet;metrics, action: keep}
      - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name], target_label: job}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: instance}
