apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyport-worker
spec:
  # The secret needs an enrolled key for each pod. The host port allows one pod on each node.
  replicas: 2
  serviceName: tallyport-worker
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: tallyport-worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyport-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      # SIGTERM drains the worker, and a job can stay open for 30 s.
      terminationGracePeriodSeconds: 45
      # The pause container then reaps the orphans of users' kernels.
      shareProcessNamespace: true
      containers:
        - name: worker
          image: tallyport
          args: [worker, run, --config, /etc/tallyport/worker.toml]
          env:
            - name: TALLYPORT_WORKER_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: HOST_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            # Other owners dial this address, which must be inside the owner's worker_networks.
            - {name: TALLYPORT_ADVERTISED_ADDRESS, value: "[$(HOST_IP)]:7100"}
            - {name: TALLYPORT_LISTEN_ADDRESS, value: ":7100"}
            - {name: TALLYPORT_SEAT_ADDRESS, value: "tallyport-seat:7000"}
            - {name: TALLYPORT_METRICS_ADDRESS, value: ":7071"}
            - {name: STATE_DIRECTORY, value: /var/lib/tallyport}
          ports:
            - {name: worker, containerPort: 7100, hostPort: 7100}
            - {name: metrics, containerPort: 7071}
          startupProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "8", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tallyport, readOnly: true}
            # Each pod sees only its own key.
            - {name: keys, mountPath: /etc/worker-key/worker.key, subPathExpr: $(TALLYPORT_WORKER_NAME).key, readOnly: true}
            - {name: state, mountPath: /var/lib/tallyport}
      volumes:
        - name: config
          configMap: {name: tallyport-worker}
        - name: keys
          secret: {secretName: tallyport-worker, defaultMode: 0440}
        - name: state
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tallyport-worker
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: tallyport-worker}
