# "seat init" is no init container, because a seat that has lost its volume must recover instead of starting as new.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources: [job.yaml]
replicas:
  - {name: tallyport-seat, count: 0}
