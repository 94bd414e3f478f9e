# The metrics ports have no TLS, and the seat's is also its operator endpoint.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: tallyport
spec:
  podSelector:
    matchExpressions:
      - {key: app.kubernetes.io/name, operator: In, values: [tallyport-seat, tallyport-worker, tallyport-gateway]}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7000}, {port: 7100}, {port: 8443}]
    - ports: [{port: 7070}, {port: 7071}, {port: 7072}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
