apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyport-gateway
spec:
  # Never more: a device's jobs and idempotency keys are on one volume.
  replicas: 1
  serviceName: tallyport-gateway
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tallyport-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyport-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default policy makes the devices' keys group-writable at each mount, and the gateway refuses such keys.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: tallyport
          args: [gateway, run, --config, /etc/tallyport/gateway.toml]
          env:
            - {name: TALLYPORT_LISTEN_ADDRESS, value: ":8443"}
            - {name: TALLYPORT_METRICS_ADDRESS, value: ":7072"}
          ports:
            - {name: https, containerPort: 8443}
            - {name: metrics, containerPort: 7072}
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tallyport, readOnly: true}
            - {name: state, mountPath: /var/lib/tallyport}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: tallyport-gateway}
              - secret: {name: tallyport-gateway}
        - name: state
          persistentVolumeClaim: {claimName: tallyport-gateway}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tallyport-gateway
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: tallyport-gateway
spec:
  type: LoadBalancer
  # Keeps the clients' source addresses, and saves a hop.
  externalTrafficPolicy: Local
  # With a full disk or without its broker, a gateway still returns results and explains its refusals.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tallyport-gateway}
  ports:
    - {name: https, port: 8443, targetPort: https}
