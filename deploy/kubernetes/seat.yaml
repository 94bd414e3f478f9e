apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyport-seat
spec:
  # Never more: two processes with one key sign conflicting blocks, which is evidence against the owner.
  replicas: 1
  serviceName: tallyport-seat
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tallyport-seat}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyport-seat}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: seat
          image: tallyport
          args: [seat, run, --config, /etc/tallyport/seat.toml]
          env:
            - {name: TALLYPORT_LISTEN_ADDRESS, value: ":7000"}
            - {name: TALLYPORT_OPERATOR_ADDRESS, value: ":7070"}
          ports:
            - {name: seat, containerPort: 7000}
            - {name: metrics, containerPort: 7070}
          # A seat opens its ledger before this port, which can take long.
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tallyport, readOnly: true}
            - {name: state, mountPath: /var/lib/tallyport}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: tallyport-seat}
              - secret: {name: tallyport-seat}
        - name: state
          persistentVolumeClaim: {claimName: tallyport-seat}
        # "kernel install" unpacks an archive here to check it.
        - name: tmp
          emptyDir: {}
---
# Use a storage class that syncs in under 1 ms. The ledger grows by 460 bytes a job until it is pruned.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tallyport-seat
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 500Gi}
---
# The seat_address in the manifest must lead here.
apiVersion: v1
kind: Service
metadata:
  name: tallyport-seat
spec:
  type: LoadBalancer
  # Keeps the clients' source addresses, and saves a hop.
  externalTrafficPolicy: Local
  # A seat becomes ready only after peers and workers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tallyport-seat}
  ports:
    - {name: seat, port: 7000, targetPort: seat}
