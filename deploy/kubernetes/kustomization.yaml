# One owner's seat, workers and gateway. docs/deployment.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tallyport
images:
  - {name: tallyport, newName: registry.example/tallyport, newTag: VERSION}
resources: [seat.yaml, worker.yaml, gateway.yaml, network-policy.yaml]
configMapGenerator:
  - {name: tallyport-seat, files: [seat.toml, consortium.toml]}
  - {name: tallyport-worker, files: [worker.toml, consortium.toml]}
  - {name: tallyport-gateway, files: [gateway.toml, consortium.toml]}
components:
  # - seat-job        # Stops the seat, and runs "seat init" or "seat recover" on its volume.
  # - tcp-settings    # Needs a kubelet that allows net.ipv4.tcp_slow_start_after_idle.
